// @ts-check
// The steward's notices: the newest on the front page, and all on a page of their own.

import { get } from "../shared/api.js";
import { h, showEach, theirs } from "../shared/dom.js";
import { t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { me, time } from "./me.js";

/** @typedef {{ body: string, issued_s: number, age_s?: number }} Notice */

/** So many stay on the front page, for two days. */
const NOTICES_SHOWN = 2;
const NOTICE_S = 2 * 86_400;

const DUES = /^Dues from (\d{4}-\d\d): (\d{1,13}\.\d\d) a month to (.+)$/;
/** A standing order is known by its note, so this is the same in every language. */
const DUES_NOTE = "Dues";

/** @param {string} body */
function duesLink(body) {
  const [, first_month, amount, payee] = body.match(DUES) ?? [];
  return payee && payee !== me.name && h("a.button.small.dues", { href: link("order", { payee, amount, note: DUES_NOTE, first_month }) }, t`Pay them by standing order`);
}

/** @param {Notice} notice */
export const notice = ({ body, issued_s }) => h("p.note", {}, h("small", {}, t`From the steward, ${time(issued_s)}`), h("br"), theirs(body), duesLink(body));

/**
 * An age that changes at each look would have the notice drawn, and read aloud, again.
 * @param {Notice} notice
 */
const ageless = ({ body, issued_s }) => ({ body, issued_s });

/**
 * A notice with no age counts as new. Those that are dated ahead are counted apart, so that they hide no later one.
 * @param {Notice[]} all
 */
export function newest(all) {
  /** @param {(age_s: number) => boolean} fits */
  const aged = (fits) => all.filter(({ age_s = 0 }) => fits(age_s)).slice(-NOTICES_SHOWN).reverse();
  return [...aged((age_s) => age_s >= 0 && age_s < NOTICE_S), ...aged((age_s) => age_s < 0)].map(ageless);
}

/** @param {Notice} notice */
const row = ({ body, issued_s }) =>
  h("li", {}, h("div.row", {}, h("div.grow", {}, h("span.wraps", {}, theirs(body)), h("small", {}, time(issued_s)), duesLink(body))));

export function notices() {
  const list = h("ul.rows", { "data-empty": t`No notices yet.` });
  return {
    title: t`Notices`,
    back: link("home"),
    tab: "home",
    body: list,
    refresh: async () => showEach(list, (await get("/v1/notices")).reverse().map(ageless), row),
  };
}
