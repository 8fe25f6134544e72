// The balance, and the statement behind it.

import { get, post } from "../shared/api.js";
import { action, badge, field, h, show, showEach, theirs, withoutCommands } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { link, wake } from "../shared/shell.js";
import { attention } from "./attention.js";
import { exportStatement, me, personRow, stateBadge, time } from "./me.js";
import { newest, notice } from "./notices.js";
import { asSaved } from "./shelf.js";

const LATEST_LINES = 6;
const PAGE_LINES = 50;

function line({ at_s, made_s, stamped_s, with: name, amount, state, moved, note, id, seq }) {
  const href = id != null ? link("payment", { id }) : seq != null ? link("receipt", { payer: name, seq }) : null;
  const sum = h(`span.sum.${state}`, {}, amount > 0 ? "+" : "", (amount !== 0 || moved) && money(amount));
  return personRow(href, name, [time(made_s ?? at_s), made_s == null && stamped_s != null && ` · dated ${time(stamped_s)}`, note && [" · ", theirs(note)]], sum, moved && state === "pending" ? badge("waiting", "Pending, signed") : stateBadge(state));
}

const asOf = (checked_s, checking) => h("div.spread", {},
  h("small", {}, "The ", h("a", { href: link("meanings") }, "witnesses"), ` confirmed it as of ${time(checked_s)}. Later payments count once this handset hears of them.`),
  checking ? h("small", {}, "A check will follow when the air is quiet.") : action("Check now", () => post("/v1/account/check").then(wake), ".plain.small"));

const replaced = () => h("div.stack", {},
  h("p.note.bad", { role: "alert" }, "This handset has been replaced. Use the new one, or take your account back. The new one then stops."),
  action("Use this handset", () => post("/v1/account/take-back").then(wake), ".plain"));

function standing({ balance, currency, checked, checked_s, checking, stood_down, credit_limit, frozen, departure, set_aside, room, near_limit, radio_answering, troubles, loss }) {
  const warning = room ? `You are near your limit. Only ${money(room)} is left to spend.` : "You have reached your limit.";
  return [
    stood_down && replaced(),
    h("section.card", { "aria-label": "Balance" },
      h("span.soft", {}, checked ? "Balance" : stood_down ? "Balance, out of date" : "Balance, not yet checked"),
      h("p.figure", {}, money(balance), " ", h("small", {}, theirs(currency))),
      h("p.spread", {}, h("span", {}, "Left to spend"), h("span.sum", {}, money(room))),
      h("small", {}, credit_limit ? `Your balance may go down to ${money(-credit_limit)}.` : "Your balance may not go below zero.", set_aside > 0 && ` ${money(set_aside)} is set aside for pending payments.`),
      checked && asOf(checked_s, checking)),
    !radio_answering && h("p.note.bad", {}, "The radio is not answering, so nothing can be sent or received. Check that it is plugged in. If it is, the handset’s log says what else to check."),
    loss && h("div.stack", {}, h("p.note.bad", {}, withoutCommands(loss)),
      h("a.button.plain", { href: link("restore") }, "Restore a backup"), action("I have read this", () => post("/v1/loss/dismiss"), ".plain")),
    ...(radio_answering ? troubles : []).filter((words) => words !== loss).map((words) => h("p.note.waiting", {}, withoutCommands(words))),
    !checked && !stood_down && h("p.note", {}, "Each time the handset starts, or you ask, it checks this balance with the relays. Until then it may be out of date, but you need not wait."),
    frozen && h("p.note.bad", {}, "The steward has frozen your key, so you cannot pay. Ask them to thaw it, or to move your account to a new one."),
    departure && h("p.note.bad", {}, `You ${departure === "left" ? "have left" : "are leaving"} the exchange, so you can neither pay nor be paid. The steward can undo that.`),
    checked && near_limit && !frozen && !departure && h("p.note.waiting", {}, warning),
  ];
}

export function home() {
  const warnings = attention();
  const notices = h("div.stack", { role: "status" });
  const toAll = h("a", { href: link("notices"), hidden: true }, "All notices");
  const top = h("div.stack");
  const restored = sessionStorage.isRestored && h("p.note.good", { role: "status" }, "The backup has been restored.");
  delete sessionStorage.isRestored;
  const lines = h("ul.rows", { "data-empty": "No payments yet." });
  const buttons = h("div.pair", {},
    h("a.button", { href: link("pay") }, "Pay"),
    h("a.button.plain", { href: link("write") }, "Write a text"));
  const heading = h("div.spread", {}, h("h2", {}, "Latest"), h("a", { href: link("statement") }, "Statement"));
  return {
    title: theirs(me.name),
    body: h("div.columns", {}, h("div.stack", {}, restored, warnings.element, top, buttons), h("div.stack", {}, notices, toAll, heading, lines)),
    async refresh() {
      show(top, { ...me.account, now_s: null }, standing);
      await warnings.refresh();
      const all = await get("/v1/notices");
      showEach(notices, newest(all), notice);
      toAll.hidden = all.length === 0;
      showEach(lines, (await get("/v1/statement", { limit: LATEST_LINES })).lines, line);
    },
  };
}

export function statement({ shelf }) {
  // Whoever comes back from a line finds the list as they left it.
  const wanted = { limit: PAGE_LINES, search: "", shelf, ...history.state };
  const want = (more) => {
    history.replaceState(Object.assign(wanted, more), "");
    wake();
  };
  const lines = h("ul.rows", { "data-empty": "No payments." });
  const unlisted = h("p.note");
  const older = h("button.plain", { onclick: () => want({ limit: wanted.limit + PAGE_LINES }) }, "Show older");
  return {
    title: shelf ? "A statement on the shelf" : "Statement",
    back: link(shelf ? "shelves" : "home"),
    tab: "home",
    body: [
      shelf && asSaved(),
      action("Export as CSV", () => exportStatement("statement.csv", { shelf }), ".plain"),
      field("Find a name", { type: "search", value: wanted.search, oninput: (event) => want({ search: event.target.value }) }),
      lines,
      older,
      unlisted,
    ],
    async refresh() {
      const found = await get("/v1/statement", wanted);
      // A shelved payment has no page of its own.
      showEach(lines, shelf ? found.lines.map((it) => ({ ...it, id: null })) : found.lines, line);
      older.hidden = found.lines.length === found.count;
      show(unlisted, [found.opening, found.unlisted], ([opening, sum]) => [
        opening !== 0 && `Your opening balance was ${money(opening)}. `,
        sum !== 0 && `Payments that this handset has no record of come to ${money(sum)}.`,
      ]);
    },
  };
}
