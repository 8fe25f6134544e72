// The balance, and the latest payments.

import { get, post } from "../shared/api.js";
import { action, h, show, showEach, theirs, withoutCommands } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { link, wake } from "../shared/shell.js";
import { attention } from "./attention.js";
import { me, time } from "./me.js";
import { newest, notice } from "./notices.js";
import { line } from "./statement.js";

const LATEST_LINES = 6;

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
      showEach(lines, (await get("/v1/statement", { limit: LATEST_LINES })).lines.map((it) => ({ ...it, balance: null })), line);
    },
  };
}
