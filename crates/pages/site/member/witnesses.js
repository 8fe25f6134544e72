// @ts-check
// Which of a member's witnesses answer, in words.

import { listOf, t } from "../shared/phrases.js";

/** @typedef {{ calling: boolean, answered: string[], silent: string[] }} Witnesses */

const QUORUM = 5;

export const TOO_BUSY = t`The relays have a queue: they are busy, or cannot reach some of the others. So your witnesses cannot be called one by one just now.`;

/** @param {Witnesses} found */
export function rollCall({ calling, answered, silent }) {
  if (calling) return t`Calling your witnesses: ${answered.length} of 7 have answered so far. This takes up to three minutes, or fifteen if relays may have just started.`;
  if (silent.length === 0) return t`All seven of your witnesses answered.`;
  if (answered.length === 0) return t`None of your witnesses answered, so the way to them is probably cut. Tell the steward.`;
  const names = t`No answer from ${listOf(silent)}: down, or out of reach.`;
  return `${names} ${answered.length < QUORUM ? t`A payment needs five of the seven, so tell the steward.` : t`The others are enough for a payment.`}`;
}
