// @ts-check
// The payments that a member must hear of on the front page: one that is held, and one that could not be cancelled.

import { get } from "../shared/api.js";
import { action, h, showEach, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { link, wake } from "../shared/shell.js";
import { me } from "./me.js";
import { isFinal } from "./payment.js";

/** @typedef {{ id: number, payer: string, payee: string, amount: number, keyed_s: number, state: string, waiting: string | null, release: string | null, release_asked: boolean }} Payment */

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
  const [href, what] = [link("payment", { id }), [`${money(amount)} to `, theirs(payee)]];
  if (waiting === "confirmation") return h("a.note.waiting", { href }, what, " is held. Say whether you still want to pay it.");
  const dismiss = () => {
    localStorage.setItem(readKey(), JSON.stringify([...read(), id]));
    wake();
  };
  return h("div.stack", {},
    h("a.note.bad", { href }, what, " could not be cancelled, and is paid. If you have settled up some other way, ask them for it back."),
    action("I have read this", dismiss, ".plain"));
}

export function attention() {
  const element = h("div.stack");
  /** @type {Payment[]} */
  let payments = [];
  let fetchedNotice = -1;
  async function refresh() {
    // The list is long, and changes with no notice only while a payment is pending.
    const { pending, last_notice } = me.account;
    if (pending > 0 || last_notice !== fetchedNotice || payments.some(({ waiting }) => waiting)) payments = await get("/v1/payments");
    fetchedNotice = last_notice;
    showEach(element, payments.filter((it) => it.payer === me.name && (it.waiting === "confirmation" || hasFailedToCancel(it))), warning);
  }
  return { element, refresh };
}
