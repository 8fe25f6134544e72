// @ts-check
// Payments, sales and days as other disks had them. They can be read, and are in none of this handset's totals.

import { get, post } from "../shared/api.js";
import { action, h, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { plural, rich, t } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { stateBadge, time } from "./me.js";

/**
 * @typedef {{ id: number, payee: string, amount: number, note: string, made_again: { id: number, state: string } | null }} Waiting
 * @typedef {{ id: number, since_s: number, count: number, total: number, refunded: number }} Day
 * @typedef {{ id: number, until_s: number | null, payments: number, takings: number, days: Day[], waiting: Waiting[] }} Shelf
 */

/**
 * @param {number} shelf
 * @param {Waiting} payment
 */
function waitingPayment(shelf, { id, payee, amount, note, made_again }) {
  const again = async () => go("payment", { id: (await post(`/v1/shelves/${shelf}/payments/${id}/again`)).id });
  return h("div.stack", {},
    h("p", {}, rich`This was waiting to go: ${money(amount)} to ${theirs(payee)}`, note && [" · ", theirs(note)]),
    made_again
      ? h("a.spread", { href: link("payment", { id: made_again.id }) }, t`It is among this handset’s payments`, stateBadge(made_again.state))
      : action(t`Pay it, unless it was paid`, again, ".plain"));
}

/**
 * @param {number} shelf
 * @param {Day} day
 */
const savedDay = (shelf, { id, since_s, count, total, refunded }) =>
  h("a.spread", { href: link("till", { shelf, day: id }) }, h("span", {}, t`The day from ${time(since_s)} · ${plural(count, "payment")}`), h("span.sum", {}, money(total - refunded)));

/** @param {Shelf} shelf */
const card = ({ id, until_s, payments, takings, days, waiting }) => h("section.card", {},
  h("h2", {}, until_s == null ? t`A saved copy` : t`Saved after ${time(until_s)}`),
  h("p.soft", {}, t`${plural(payments, "payment")} keyed in, and ${takings} received.`),
  waiting.map((payment) => waitingPayment(id, payment)),
  h("div.pair", {},
    h("a.button.plain", { href: link("statement", { shelf: id }) }, t`Its statement`),
    h("a.button.plain", { href: link("till", { shelf: id }) }, t`Its till`)),
  days.length > 0 && h("details", {}, h("summary", {}, t`Its days`), h("div.stack", {}, [...days].reverse().map((day) => savedDay(id, day)))));

export const asSaved = () => h("p.note", {}, t`This is as it was saved. It is in none of this handset’s totals, and must not be added to them.`);

/** @param {{ number: number, amount: number, note: string }} sale One that had not been paid by then. */
export const savedSale = ({ number, amount, note }) =>
  h("li.card", {}, h("span.sum", {}, money(amount)), h("small.whole", {}, t`No. ${number}`), note && h("small", {}, theirs(note)), h("small", {}, t`May have been paid since`));

export async function shelves() {
  /** @type {Shelf[]} */
  const all = await get("/v1/shelves");
  const list = all.length ? [...all].reverse().map(card) : h("p.note", {}, t`Nothing is on the shelf.`);
  return {
    title: t`The shelf`,
    back: link("more"),
    tab: "more",
    body: [h("p", {}, t`A backup is never mixed with what you have keyed in here. Whichever is not in use is kept as it was saved, and is in none of this handset’s totals.`), list],
  };
}
