// Amounts and times as people write them.

/** 1250 is 12.50. */
export function money(hundredths) {
  const digits = String(Math.abs(hundredths)).padStart(3, "0");
  const units = digits.slice(0, -2).replace(/\B(?=(\d{3})+$)/g, "\u202f");
  return `${hundredths < 0 ? "−" : ""}${units}.${digits.slice(-2)}`;
}

/** Hundredths from what was typed, with a point or a comma. `name` is the input's. */
export function readMoney(typed, name = "amount") {
  if (/^\s*[-−]/.test(typed)) throw new Error(`${name}: amounts and limits are never negative: leave out the minus sign`);
  const [, units, cents = ""] = typed.replace(/\u202f/g, "").trim().match(/^(\d{0,13})(?:[.,](\d{0,2}))?$/) ?? [];
  if (!units && !cents) throw new Error(`${name}: write the amount in digits, with at most two after the point, like 12.50`);
  return Number(units + cents.padEnd(2, "0"));
}

/** A name as it is compared in a search: without capitals, accents or spaces at its ends. */
export const folded = (name) => name.trim().normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

export const plural = (count, thing) => `${count.toLocaleString("en")} ${thing}${count === 1 ? "" : "s"}`;

export function duration(seconds) {
  if (seconds < 90) return plural(Math.max(1, Math.round(seconds)), "second");
  if (seconds < 90 * 60) return plural(Math.round(seconds / 60), "minute");
  return seconds < 48 * 3600 ? plural(Math.round(seconds / 3600), "hour") : plural(Math.round(seconds / 86400), "day");
}

const TIME = new Intl.DateTimeFormat([], { timeStyle: "short" });
const DATE = new Intl.DateTimeFormat([], { dateStyle: "medium", timeStyle: "short" });

/** One of the API's times, by the node's `clock`. Today's need no date. */
export function when(seconds, clock) {
  const date = new Date(1000 * (clock.start_unix_s + (seconds - clock.start_reading_s) / clock.speed));
  return (date.toDateString() === new Date().toDateString() ? TIME : DATE).format(date);
}
