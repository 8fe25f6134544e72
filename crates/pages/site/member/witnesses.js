// @ts-check
// Which of a member's witnesses answer, in words.

/** @typedef {{ calling: boolean, answered: string[], silent: string[] }} Witnesses */

const QUORUM = 5;

export const TOO_BUSY = "The relays have a queue: they are busy, or cannot reach some of the others. So your witnesses cannot be called one by one just now.";

/** @param {Witnesses} found */
export function rollCall({ calling, answered, silent }) {
  if (calling) return `Calling your witnesses: ${answered.length} of 7 have answered so far. This takes up to three minutes, or fifteen if relays may have just started.`;
  if (silent.length === 0) return "All seven of your witnesses answered.";
  if (answered.length === 0) return "None of your witnesses answered, so the way to them is probably cut. Tell the steward.";
  const names = `No answer from ${new Intl.ListFormat("en-GB").format(silent)}: down, or out of reach.`;
  return `${names} ${answered.length < QUORUM ? "A payment needs five of the seven, so tell the steward." : "The others are enough for a payment."}`;
}
