// @ts-check
// What the handset itself says, which is in English, as a page shows it. Each file of phrases/handset/ gives another
// language's by the handset's sentence, with its values numbered. tests/browser/phrases.js holds those to the handset's code.

import ar from "../phrases/handset/ar.js";
import es from "../phrases/handset/es.js";
import { language } from "./phrases.js";

const VALUE = /\{(\d+)\}/g;

/**
 * Finds a sentence's values. A whole sentence may have others after it, which are then the last.
 * @param {string} english
 */
function patternOf(english) {
  const parts = english.split(/\{\d+\}/).map((part) => part.replace(/[$(-+.?[-^{-}]/g, "\\$&"));
  return new RegExp(`^${parts.join("(.+?)")}${english.endsWith(".") ? "(?: (.+))?" : "()"}$`, "s");
}

/** The longest come first, since a short one such as "line {0}: {1}" may fit them too. */
const SENTENCES = Object.entries({ en: {}, es, ar }[language])
  .sort(([one], [other]) => other.length - one.length)
  .map(([english, translation]) => ({ pattern: patternOf(english), translation }));

/**
 * A value may be a sentence too. One that no table has stays in English.
 * @param {string} words
 * @returns {string}
 */
function translated(words) {
  for (const { pattern, translation } of SENTENCES) {
    const values = words.match(pattern)?.slice(1).map((value) => value && translated(value));
    if (values) return [translation.replace(VALUE, (_, place) => values[place]), values.at(-1)].filter(Boolean).join(" ");
  }
  return words;
}

/**
 * The handset names a command after each button that does the same, and a phone has no use for that.
 * @param {string} words
 */
export const said = (words) => translated(words.replace(/,? or (with|run|from) `harrow [^`]*`/g, ""));
