// @ts-check
// What a member must hear of on the front page: a payment that is held or could not be cancelled, a bill, and a standing
// order that is paused or was refused.

import { get } from "../shared/api.js";
import { action, h, showEach, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { plural, rich, t } from "../shared/phrases.js";
import { link, wake } from "../shared/shell.js";
import { me } from "./me.js";
import { isFinal } from "./payment.js";

/** @typedef {{ id: number, payer: string, payee: string, amount: number, keyed_s: number, state: string, waiting: string | null, release: string | null, release_asked: boolean }} Payment */

/** @typedef {import("./bills.js").Bill} Bill */

/** A phone that has never been told hears only of the failures that are this recent. */
const FAILURE_S = 40 * 86_400;

const readKey = () => `failed cancels read by ${me.name}`;

/** @returns {number[]} */
const read = () => JSON.parse(localStorage.getItem(readKey()) ?? "[]");

/** @param {Payment} payment */
const hasFailedToCancel = (payment) =>
  payment.release_asked && isFinal(payment) && me.account.now_s - payment.keyed_s < FAILURE_S && !read().includes(payment.id);

/** @param {Payment} payment */
function warning({ id, payee, amount, waiting }) {
  const [href, what] = [link("payment", { id }), [rich`${money(amount)} to ${theirs(payee)}`]];
  if (waiting === "confirmation") return h("a.note.waiting", { href }, rich`${what} is held. Say whether you still want to pay it.`);
  return h("div.stack", {},
    h("a.note.bad", { href }, rich`${what} could not be cancelled, and is paid. If you have settled up some other way, ask them for it back.`),
    dismissal(id));
}

/** @param {Bill[]} bills */
function billsToPay(bills) {
  const owedOn = (/** @type {Bill[]} */ some) => some.reduce((sum, { owed }) => sum + owed, 0);
  const doubtful = owedOn(bills.filter(({ paid_by_name_s }) => paid_by_name_s != null));
  const doubt = doubtful > 0 ? ` ${t`Your payments by name may have settled ${money(doubtful)} of that.`}` : "";
  return t`You have ${plural(bills.length, "bill")} to pay: ${money(owedOn(bills))}.` + doubt;
}

/** @returns {Promise<string[][]>} Each with the view that it leads to. */
async function monthlyChores() {
  /** @type {[{ to_pay: Bill[] }, import("./standing.js").Order[]]} */
  const [{ to_pay }, orders] = await Promise.all([get("/v1/bills"), get("/v1/standing-orders")]);
  const refused = orders.map(({ instalments }) => instalments[0]?.payment).filter((it) => it?.state === "refused" && !read().includes(it.id));
  return [
    ...(to_pay.length ? [["bills", billsToPay(to_pay)]] : []),
    ...(orders.some(({ paused, relays_date }) => paused || relays_date) ? [["standing", t`Your standing orders are paused. Say which you still want.`]] : []),
    ...refused.map(({ id, amount }) => ["standing", t`A standing order’s ${money(amount)} was refused, and is not tried again. Pay it by hand.`, String(id)]),
  ];
}

/** @param {number} id */
const dismissal = (id) => action(t`I have read this`, () => {
  localStorage.setItem(readKey(), JSON.stringify([...read(), id]));
  wake();
}, ".plain");

/** @param {string[]} chore */
const chore = ([view, words, id]) => h("div.stack", {}, h("a.note.waiting", { href: link(view) }, words), id && dismissal(Number(id)));

export function attention() {
  const [warnings, chores] = [h("div.stack"), h("div.stack")];
  const element = h("div.stack.attention", {}, warnings, chores);
  let choresFor = "";
  /** @type {Payment[]} */
  let payments = [];
  let fetchedNotice = -1;
  async function refresh() {
    // The list is long, and changes with no notice only while a payment is pending.
    const { pending, last_notice, checked } = me.account;
    if (pending > 0 || last_notice !== fetchedNotice || payments.some(({ waiting }) => waiting)) payments = await get("/v1/payments");
    fetchedNotice = last_notice;
    const stage = `${last_notice} ${checked} ${read().length}`;
    if (stage !== choresFor) showEach(chores, await monthlyChores(), chore);
    choresFor = stage;
    showEach(warnings, payments.filter((it) => it.payer === me.name && (it.waiting === "confirmation" || hasFailedToCancel(it))), warning);
  }
  return { element, refresh };
}
