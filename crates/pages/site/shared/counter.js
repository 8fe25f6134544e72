// @ts-check
// The radio's limits are in bytes, of which a letter takes one to four.

import { h } from "./dom.js";
import { t } from "./phrases.js";

/**
 * Says how full the input in `holder` is while it is typed in, once that is more than half.
 * @param {number} bytesMax
 * @param {HTMLElement} holder
 */
export function withCounter(bytesMax, holder) {
  const counter = holder.appendChild(h("small", { "aria-live": "polite" }));
  holder.addEventListener("reset", () => (counter.textContent = ""));
  holder.addEventListener("input", ({ target }) => {
    const text = /** @type {HTMLInputElement} */ (target).value;
    const { read, written } = new TextEncoder().encodeInto(text, new Uint8Array(bytesMax));
    const over = [...text.slice(read)].length;
    const left = Math.floor(((bytesMax - written) * [...text].length) / written);
    counter.textContent = over ? t`Too long by ${over}` : 2 * written > bytesMax ? t`Room for about ${left} more` : "";
  });
  return holder;
}
