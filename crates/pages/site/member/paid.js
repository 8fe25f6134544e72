// @ts-check
// What the member has already paid someone.

import { get } from "../shared/api.js";
import { nameToday } from "./me.js";

/** @typedef {{ id: number | null, amount: number, seq: number | null, sale: number | null, state: string, keyed_s: number }} Made */

/**
 * Oldest first, beginning with those that another handset made, or a disk that this one has replaced.
 * @param {string} name
 * @returns {Promise<Made[]>}
 */
export async function paymentsTo(name) {
  const payee = await nameToday(name);
  /** @type {{ lines: (Omit<Made, "keyed_s"> & { with: string, at_s: number, own_seq: number | null })[] }} */
  const { lines } = await get("/v1/statement", { search: payee });
  const elsewhere = lines.filter((it) => it.with === payee && it.id == null && it.amount < 0);
  return [...elsewhere.reverse().map((it) => ({ ...it, amount: -it.amount, seq: it.own_seq, keyed_s: it.at_s })), ...await get("/v1/payments", { payee })];
}
