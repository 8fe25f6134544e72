// @ts-check
// Whom a typed name means. The handset goes by the same rule, in names.rs.

/**
 * A name's letters and digits, without capitals or accents. Unicode counts some apostrophes, such as “ʼ”, as letters.
 * @param {string} name
 */
const letters = (name) => name.normalize("NFD").toLowerCase().replace(/[^\p{L}\p{N}]|[\u02b0-\u02ff]/gu, "");

/**
 * Without capitals, and with one way to write each accent and each gap.
 * @param {string} name
 */
export const spelling = (name) => name.trim().split(/\s+/).join(" ").normalize("NFD").toLowerCase();

/**
 * Whether this is the whole name, however its capitals, accents and punctuation were typed.
 * @param {string} name
 * @param {string} typed
 */
export const isCalled = (name, typed) => letters(name) === letters(typed);

/**
 * Those whose name has what was typed. The exact name is first, then others that are typed whole, then those that begin so.
 * Equals keep their order.
 * @template T
 * @param {T[]} all
 * @param {string} typed
 * @param {(one: T) => string} nameOf
 */
export function search(all, typed, nameOf = String) {
  const [spelt, wanted] = [spelling(typed), letters(typed)];
  /** @param {string} name */
  function distance(name) {
    const own = letters(name);
    if (own === wanted) return name === typed.trim() ? 0 : spelling(name) === spelt ? 1 : 2;
    return own.startsWith(wanted) ? 3 : own.includes(wanted) ? 4 : Infinity;
  }
  const found = all.map((one) => ({ one, distance: distance(nameOf(one)) })).filter((it) => it.distance < Infinity);
  return found.sort((one, other) => one.distance - other.distance).map((it) => it.one);
}
