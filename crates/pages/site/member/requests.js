// @ts-check
// A stall's request for payment is a text. Its button asks for what is still owed, for as long as the sale is open.

import { get } from "../shared/api.js";
import { h, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { nameToday, stateBadge, time } from "./me.js";

/** @typedef {{ number: number | null, note: string, sale: number, given: number, owed: number, lapsed: boolean, closed: string | null, state: string | null,
 *   paid_before_s: number | null, paid_by_name_s: number | null }} Standing */

/** The status of an answer about a newcomer whom the handset has yet to hear of. */
const UNKNOWN_NAME = 422;

/** The texts about a request, as crates/node/src/bills/words.rs words them on the air. */
const OF_A_TILL = /^(Please pay|Bill: please pay|Cancelled: do not pay|My handset was restored: is there news of the bill for|(?:Someone else has paid|Refunded, and owed again:) ([\d.]+) of) ([\d.]+)(?: for (.+))? \(sale (\d+)(?:, update \d+)?\)$/s;

/**
 * A text as it is shown: a till's is in the reader's language, and any other as it was written.
 * @param {string} body
 */
export function wordsOf(body) {
  const [, lead, part, sum, note, sale] = body.match(OF_A_TILL) ?? [];
  if (!lead) return body;
  const price = note ? [sum, rich` for ${theirs(note)}`] : sum;
  if (lead.startsWith("My")) return rich`My handset was restored: is there news of the bill for ${price} (sale ${sale})`;
  if (lead.startsWith("Refunded")) return rich`Refunded, and owed again: ${part} of ${price} (sale ${sale})`;
  if (part) return rich`Someone else has paid ${part} of ${price} (sale ${sale})`;
  if (lead.startsWith("Cancelled")) return rich`Cancelled: do not pay ${price} (sale ${sale})`;
  return lead.startsWith("Bill") ? rich`Bill: please pay ${price} (sale ${sale})` : rich`Please pay ${price} (sale ${sale})`;
}

/**
 * Gives each request among a conversation's texts its standing.
 * @param {string} name
 * @param {{ number?: number, body: string, request?: Standing }[]} texts
 */
export async function markRequests(name, texts) {
  if (!texts.some(({ number, body }) => number != null && body.includes("(sale "))) return;
  /** @type {Standing[]} */
  const requests = await get("/v1/requests", { with: await nameToday(name) });
  for (const text of texts) text.request = requests.find(({ number }) => number === text.number);
}

/**
 * The request that a payment for this sale would pay, if the member has had one.
 * @param {string} payee
 * @param {number | null} sale
 * @returns {Promise<Standing | undefined>}
 */
export async function requestFor(payee, sale) {
  if (sale == null) return undefined;
  /** @type {Standing[]} */
  const requests = await get("/v1/requests", { with: await nameToday(payee) })
    .catch((refusal) => (refusal.status === UNKNOWN_NAME ? [] : Promise.reject(refusal)));
  return requests.filter((it) => it.sale === sale).pop();
}

/** @param {number} paid_s */
export const paidByName = (paid_s) => t`You have paid them this sum by name since (${time(paid_s)}). That may have settled it.`;

/**
 * What goes under the request's words.
 * @param {string} payee
 * @param {Standing} standing
 */
export function answer(payee, { note, sale, given, owed, lapsed, state, paid_before_s, paid_by_name_s }) {
  if (state) return stateBadge(state);
  const button = h("a.button", { href: link("pay", { payee, amount: money(owed), note, sale }) }, t`Pay ${money(owed)}`);
  return [
    paid_before_s != null && h("small", {}, t`You paid a sale with this number and sum before this request came (${time(paid_before_s)}).`),
    given > 0 && h("small", {}, t`Your payments for this sale come to ${money(given)}.`),
    owed > 0 && paid_by_name_s != null && h("small.undelivered", {}, paidByName(paid_by_name_s)),
    owed > 0 && (lapsed ? h("small", {}, t`This request has lapsed. If you still owe it, pay them by name.`) : button),
  ];
}
