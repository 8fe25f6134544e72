// @ts-check
// A stall's request for payment is a text. Its button asks for what is still owed, for as long as the sale is open.

import { h } from "../shared/dom.js";
import { money, readMoney } from "../shared/format.js";
import { t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { me, stateBadge, time } from "./me.js";

/** @typedef {import("./paid.js").Made} Made */
/** @typedef {{ body: string, at_s: number, written_s?: number | null, progress?: string }} Text */
/** @typedef {ReturnType<typeof standingOf>} Standing */

const REQUEST = /^(?:Please|Bill: please) pay (\d{1,13}\.\d\d)(?: for (.*?))? \(sale (\d{1,16})\)$/s;
const OTHERS_PAID = /^Someone else has paid (\d{1,13}\.\d\d) of \d{1,13}\.\d\d \(sale (\d{1,16})\)$/;

/** How long a sale waits to be paid. */
const SALE_LIFE_S = 12 * 3600;

/** @param {Text} text */
export const isRequest = ({ progress, body }) => !progress && REQUEST.test(body);

/**
 * `heard` is all that the stall has written, oldest first, and `payments` all that the member has made to it.
 * @param {Text} request
 * @param {string[]} heard
 * @param {Made[]} payments
 */
export function standingOf({ body, at_s, written_s }, heard, payments) {
  const [, price, note, sale] = body.match(REQUEST) ?? [];
  const [amount, now_s, isBill] = [readMoney(price), me.account.now_s, body.startsWith("Bill")];
  const standing = payments.filter(({ state }) => ["pending", "completed", "unreceipted"].includes(state));
  // Tills of 0.5.0 and before drew numbers again, so a payment from long before the request may be another sale's.
  const isFromBefore = (/** @type {Made} */ made) => made.keyed_s < at_s && at_s <= now_s;
  const forSale = standing.filter((made) => made.sale === Number(sale));
  const parts = forSale.filter((made) => !isFromBefore(made) || isBill || made.keyed_s >= at_s - SALE_LIFE_S);
  const given = parts.reduce((sum, made) => sum + made.amount - made.refunded, 0);
  const byOthers = Math.max(0, ...heard.map((words) => words.match(OTHERS_PAID)).map((it) => (it?.[2] === sale ? readMoney(it[1]) : 0)));
  return {
    note, sale, given,
    owed: heard.includes(`Cancelled: do not pay ${price} (sale ${sale})`) ? 0 : Math.max(0, amount - given - byOthers),
    hasLapsed: !isBill && now_s - (written_s ?? at_s) > SALE_LIFE_S,
    state: parts.find((made) => made.amount === amount && !isFromBefore(made))?.state,
    earlier_s: forSale.findLast((made) => made.amount === amount && isFromBefore(made))?.keyed_s,
    byName_s: standing.findLast((made) => made.sale == null && made.amount === amount && !isFromBefore(made))?.keyed_s,
  };
}

/**
 * What goes under the request's words.
 * @param {string} payee
 * @param {Standing} standing
 */
export function answer(payee, { note, sale, given, owed, hasLapsed, state, earlier_s, byName_s }) {
  if (state) return stateBadge(state);
  const button = h("a.button", { href: link("pay", { payee, amount: money(owed), note, sale }) }, t`Pay ${money(owed)}`);
  return [
    earlier_s != null && h("small", {}, t`You paid a sale with this number and sum before this request came (${time(earlier_s)}).`),
    given > 0 && h("small", {}, t`Your payments for this sale come to ${money(given)}.`),
    owed > 0 && byName_s != null && h("small.undelivered", {}, t`You have paid them this sum by name since (${time(byName_s)}). That may have settled it.`),
    owed > 0 && (hasLapsed ? h("small", {}, t`This request has lapsed. If you still owe it, pay them by name.`) : button),
  ];
}
