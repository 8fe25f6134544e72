// @ts-check
// The button on a text that will not go unless its writer says so.

import { post } from "../shared/api.js";
import { action } from "../shared/dom.js";
import { t } from "../shared/phrases.js";
import { wake } from "../shared/shell.js";

/** @typedef {{ id: number, name: string, recipient?: string, body: string, held?: boolean, overtaken?: boolean, isSentAgain?: boolean, isBehindHeld?: boolean }} Sent */

const ID_BITS = 53;
/** Any large odd number spreads ids that were counted up from 1. */
const SPREAD = 0x9e3779b97f4a7c15n;

/**
 * The id under which a text is sent again. It is always the same, so a second tap sends nothing more.
 * @param {number} id
 */
const idAgain = (id) => Number(BigInt.asUintN(ID_BITS, (BigInt(id) + 1n) * SPREAD));

/** @param {Sent[]} conversation */
export function markUnsent(conversation) {
  const [ids, heldUp] = [new Set(conversation.map(({ id }) => id)), new Set()];
  for (const text of conversation) {
    if (text.overtaken) text.isSentAgain = ids.has(idAgain(text.id));
    if (!text.held) continue;
    text.isBehindHeld = heldUp.has(text.recipient ?? text.name);
    heldUp.add(text.recipient ?? text.name);
  }
}

/**
 * @param {Sent} text
 * @param {boolean} hasStoodDown
 */
export function sendButton({ id, name, body, held, overtaken, isSentAgain, isBehindHeld }, hasStoodDown) {
  const anyway = isBehindHeld ? t`Send it, even without the earlier ones` : t`Send it anyway`;
  const label = hasStoodDown ? t`Take the account back, and send` : anyway;
  if (held) return action(label, () => post(`/v1/texts/${id}/confirm`).then(wake), ".plain.small");
  const again = () => post("/v1/texts", { id: idAgain(id), recipient: name, body }).then(wake);
  return overtaken && !isSentAgain && action(t`Send again`, again, ".plain.small");
}
