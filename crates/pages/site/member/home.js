// The balance, and the latest payments.

import { get, post } from "../shared/api.js";
import { action, h, show, showEach, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";
import { said } from "../shared/said.js";
import { link, wake } from "../shared/shell.js";
import { attention } from "./attention.js";
import { me, time } from "./me.js";
import { newest, notice } from "./notices.js";
import { line } from "./statement.js";

const LATEST_LINES = 6;

const asOf = (checked_s, checking) => h("div.spread", {},
  h("small", {}, rich`The ${h("a", { href: link("meanings") }, t`witnesses`)} confirmed it as of ${time(checked_s)}. Later payments count once this handset hears of them.`),
  checking ? h("small", {}, t`A check will follow when the air is quiet.`) : action(t`Check now`, () => post("/v1/account/check").then(wake), ".plain.small"));

const replaced = () => h("div.stack", {},
  h("p.note.bad", { role: "alert" }, t`This handset has been replaced. Use the new one, or take your account back. The new one then stops.`),
  action(t`Use this handset`, () => post("/v1/account/take-back").then(wake), ".plain"));

function standing({ balance, currency, checked, checked_s, checking, stood_down, credit_limit, frozen, departure, set_aside, room, near_limit, radio_answering, troubles, loss }) {
  const warning = room ? t`You are near your limit. Only ${money(room)} is left to spend.` : t`You have reached your limit.`;
  return [
    stood_down && replaced(),
    h("section.card", { "aria-label": t`Balance` },
      h("span.soft", {}, checked ? t`Balance` : stood_down ? t`Balance, out of date` : t`Balance, not yet checked`),
      h("p.figure", {}, money(balance), " ", h("small", {}, theirs(currency))),
      h("p.spread", {}, h("span", {}, t`Left to spend`), h("span.sum", {}, money(room))),
      h("small", {}, credit_limit ? t`Your balance may go down to ${money(-credit_limit)}.` : t`Your balance may not go below zero.`, set_aside > 0 && t` ${money(set_aside)} is set aside for pending payments.`),
      checked && asOf(checked_s, checking)),
    !radio_answering && h("p.note.bad", {}, t`The radio is not answering, so nothing can be sent or received. Check that it is plugged in. If it is, the handset’s log says what else to check.`),
    loss && h("div.stack", {}, h("p.note.bad", {}, said(loss)),
      h("a.button.plain", { href: link("restore") }, t`Restore a backup`), action(t`I have read this`, () => post("/v1/loss/dismiss"), ".plain")),
    ...(radio_answering ? troubles : []).filter((words) => words !== loss).map((words) => h("p.note.waiting", {}, said(words))),
    !checked && !stood_down && h("p.note", {}, t`Each time the handset starts, or you ask, it checks this balance with the relays. Until then it may be out of date, but you need not wait.`),
    frozen && h("p.note.bad", {}, t`The steward has frozen your key, so you cannot pay. Ask them to thaw it, or to move your account to a new one.`),
    departure && h("p.note.bad", {}, departure === "left"
      ? t`You have left the exchange, so you can neither pay nor be paid. The steward can undo that.`
      : t`You are leaving the exchange, so you can neither pay nor be paid. The steward can undo that.`),
    checked && near_limit && !frozen && !departure && h("p.note.waiting", {}, warning),
  ];
}

export function home() {
  const warnings = attention();
  const notices = h("div.stack", { role: "status" });
  const toAll = h("a", { href: link("notices"), hidden: true }, t`All notices`);
  const top = h("div.stack");
  const restored = sessionStorage.isRestored && h("p.note.good", { role: "status" }, t`The backup has been restored.`);
  delete sessionStorage.isRestored;
  const lines = h("ul.rows", { "data-empty": t`No payments yet.` });
  const buttons = h("div.pair", {},
    h("a.button", { href: link("pay") }, t`Pay`),
    h("a.button.plain", { href: link("write") }, t`Write a text`));
  const neighbourly = h("div.pair", {},
    h("a.button.plain", { href: link("offers") }, t`Offers and wants`),
    h("a.button.danger", { href: link("urgent") }, t`Urgent calls`));
  const heading = h("div.spread", {}, h("h2", {}, t`Latest`), h("a", { href: link("statement") }, t`Statement`));
  return {
    title: theirs(me.name),
    body: h("div.columns", {}, h("div.stack", {}, restored, warnings.element, top, buttons, neighbourly), h("div.stack", {}, notices, toAll, heading, lines)),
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
