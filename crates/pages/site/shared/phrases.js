// @ts-check
// The pages' phrases in the reader's language. The code has them in English, as in t`Pay ${sum}`, and each
// file of phrases/ gives another language's by that key: "Pay {0}". tests/browser/phrases.js keeps the two in step.

import ar from "../phrases/ar.js";
import es from "../phrases/es.js";

/** @typedef {string | Partial<Record<Intl.LDMLPluralRule, string>>} Entry A count's entry has each of its plural forms. */

/** Each is named in itself. `locale` gives digits as the amounts have them. */
export const LANGUAGES = {
  en: { name: "English", locale: "en-GB", direction: "ltr", table: {} },
  es: { name: "Español (traducido por un modelo)", locale: "es", direction: "ltr", table: es },
  ar: { name: "العربية (بترجمة نموذج آلي)", locale: "ar-u-nu-latn", direction: "rtl", table: ar },
};

/** A phrase's spaces, and the dot that parts it from a neighbour, are not translated. */
const EDGES = /^([\s·]*)(.*?)(\s*)$/s;

/** @type {(tag: string) => tag is keyof LANGUAGES} */
const isShipped = (tag) => Object.hasOwn(LANGUAGES, tag);

/** Only a member's pages are translated. They take the language that was picked on this phone, or else its own. */
const wanted = document.documentElement.dataset.front === "member" ? [localStorage.language ?? "", ...navigator.languages] : [];
export const language = wanted.map((tag) => tag.split("-")[0]).find(isShipped) ?? "en";

/** @type {Record<string, Entry>} */
const table = LANGUAGES[language].table;

Object.assign(document.documentElement, { lang: language, dir: LANGUAGES[language].direction });

/** The language to format in. English keeps the phone's own way of writing dates. */
export const dateLocales = () => (language === "en" ? [] : [LANGUAGES[language].locale]);

/**
 * A phrase with elements in it, as a list of children.
 * @template T
 * @param {readonly string[]} english
 * @param {T[]} values
 */
export function rich(english, ...values) {
  const [, before, key, after] = english.reduce((text, part, place) => `${text}{${place - 1}}${part}`).match(EDGES) ?? [];
  const parts = `${before}${table[key] ?? key}${after}`.split(/\{(\d+)\}/);
  return parts.map((part, place) => (place % 2 ? values[Number(part)] : part));
}

/** @type {(english: readonly string[], ...values: (string | number)[]) => string} */
export const t = (english, ...values) => rich(english, ...values).join("");

/**
 * `plural(3, "payment")` is "3 payments". The tables have it as "{0} payments".
 * @param {number} count
 * @param {string} thing
 */
export function plural(count, thing) {
  const forms = /** @type {Exclude<Entry, string>} */ (table[`{0} ${thing}s`] ?? { one: `{0} ${thing}`, other: `{0} ${thing}s` });
  const { locale } = LANGUAGES[language];
  return String(forms[new Intl.PluralRules(locale).select(count)] ?? forms.other).replace("{0}", count.toLocaleString(locale));
}

/** @param {string[]} names */
export const listOf = (names) => new Intl.ListFormat(LANGUAGES[language].locale).format(names);
