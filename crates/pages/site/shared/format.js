// Amounts and times as people write them.

import { dateLocales, plural, t } from "./phrases.js";

/** 1250 is 12.50. */
export function money(hundredths) {
  const digits = String(Math.abs(hundredths)).padStart(3, "0");
  const units = digits.slice(0, -2).replace(/\B(?=(\d{3})+$)/g, "\u202f");
  // Right to left, a mark keeps the minus on the left of the digits.
  const minus = document.dir === "rtl" ? "\u200e−" : "−";
  return `${hundredths < 0 ? minus : ""}${units}.${digits.slice(-2)}`;
}

const isDigit = (code) => /\p{Nd}/u.test(String.fromCodePoint(code));

/** Unicode has each script's digits in a row, from its zero. */
function valueOfDigit(digit) {
  let first = digit.codePointAt(0);
  while (isDigit(first - 1)) first--;
  return (digit.codePointAt(0) - first) % 10;
}

/** A number from any keyboard, in the digits 0 to 9 and without the unseen marks that set its direction. */
export const plainDigits = (typed) =>
  typed.replace(/\p{Nd}/gu, valueOfDigit).replace(/\p{Cf}/gu, "").replace(/[\u066b．]/g, ".").replace(/，/g, ",").replace(/\u066c/g, " ").trim();

/** Hundredths from what was typed, with a point or a comma, and maybe spaces between its thousands. `name` is the input's. */
export function readMoney(typed, name = "amount") {
  const text = plainDigits(typed).replace(/^\d{1,3}(\s\d{3})+(?!\d)/, (groups) => groups.replace(/\s/g, ""));
  if (/^[-−]/.test(text)) throw new Error(`${name}: ${t`amounts and limits are never negative: leave out the minus sign`}`);
  const [odd] = text.match(/[^\d.,\s]+/u) ?? text.match(/\s/) ?? [];
  if (odd) throw new Error(`${name}: ${t`leave out the ${odd.trim() ? `“${odd}”` : t`space`}: write the amount in digits, like 12.50`}`);
  const [, units, cents = ""] = text.match(/^(\d{0,13})(?:[.,](\d{0,2}))?$/) ?? [];
  if (!units && !cents) throw new Error(`${name}: ${t`write the amount in digits, with at most two after the point and no mark between the thousands, like 1250.50`}`);
  return Number(units + cents.padEnd(2, "0"));
}

/** A sale's number has up to 15 digits, and its end is enough to tell one ticket from the next. */
export const shortNumber = (number) => String(number).replace(/^\d{2,}(\d{4})$/, "…$1");

export function duration(seconds) {
  if (seconds < 90) return plural(Math.max(1, Math.round(seconds)), "second");
  if (seconds < 90 * 60) return plural(Math.round(seconds / 60), "minute");
  return seconds < 48 * 3600 ? plural(Math.round(seconds / 3600), "hour") : plural(Math.round(seconds / 86400), "day");
}

const TIME = new Intl.DateTimeFormat(dateLocales(), { timeStyle: "short" });
const DATE = new Intl.DateTimeFormat(dateLocales(), { dateStyle: "medium", timeStyle: "short" });

const momentOf = (seconds, clock) => new Date(1000 * (clock.start_unix_s + (seconds - clock.start_reading_s) / clock.speed));

/** The phone's date at one of the API's times, as 2027-03-21. */
export const dateOf = (seconds, clock) => momentOf(seconds, clock).toLocaleDateString("sv");

/** One of the API's times, by the node's `clock`. Today's need no date. */
export function when(seconds, clock) {
  const date = momentOf(seconds, clock);
  return (date.toDateString() === new Date().toDateString() ? TIME : DATE).format(date);
}

/** The exchange's months up to that of `now_s`, newest first, each like `["2027-03", "March 2027"]`. */
export function monthsUntil(now_s, clock) {
  const [first, last] = [0, now_s].map((seconds) => monthCount(dateOf(seconds, clock)));
  return Array.from({ length: last - first + 1 }, (_, back) => monthAt(last - back));
}

/** How many months lie before that of a date like 2027-03-21. */
export const monthCount = (date) => Number(date.slice(0, 4)) * 12 + Number(date.slice(5, 7)) - 1;

export function monthAt(count) {
  const start = new Date(Math.floor(count / 12), count % 12);
  return [start.toLocaleDateString("sv").slice(0, 7), start.toLocaleDateString(dateLocales(), { month: "long", year: "numeric" })];
}
