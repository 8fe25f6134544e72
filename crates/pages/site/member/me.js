// The member who has unlocked the handset, and the small parts that several views draw.

import { download, get } from "../shared/api.js";
import { badge, h, theirs } from "../shared/dom.js";
import { shortNumber, when } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";

const AVATAR_HUES = [210, 265, 330, 20, 190, 300];

/**
 * `account` and `inbox` are the API's answers, kept fresh.
 * @type {Record<string, any>}
 */
export const me = { name: null, hasPin: false, sellsOnly: false, isGuest: false, muted: [], clock: null, account: null, inbox: [] };

export const time = (seconds) => when(seconds, me.clock);

/** What a name in an address has been corrected to since. One that is nobody's stays, for the request that uses it to refuse. */
export const nameToday = (name) =>
  get("/v1/member", { name }).then(({ member }) => member, (refusal) => (refusal.status ? name : Promise.reject(refusal)));

export const ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** Saves the statement for a spreadsheet, with the times as this phone shows them. */
export const exportStatement = (name, query) =>
  download(name, "/v1/statement.csv", { ...query, zone: ZONE });

export function avatar(name) {
  const letters = [...name];
  const sum = letters.reduce((total, letter) => total + letter.codePointAt(0), 0);
  const initial = letters.find((letter) => /[\p{L}\p{N}]/u.test(letter)) ?? "?";
  const circle = h("span.avatar", { "aria-hidden": "true" }, initial.toUpperCase());
  circle.style.setProperty("--hue", AVATAR_HUES[sum % AVATAR_HUES.length]);
  return circle;
}

/** A line of a list: who, with a little under their name, and something at the end. */
export const personRow = (href, name, below, ...end) =>
  h("li", {}, h("a.row", { href }, avatar(name),
    h("span.grow", {}, h("strong", {}, theirs(name || t`A new member`)), below && h("small.about", {}, below)),
    h("span.end", {}, end)));

const BADGES = {
  pending: ["waiting", t`Pending`],
  held: ["waiting", t`Held`],
  completed: ["good", t`Paid`],
  refused: ["bad", t`Refused`],
  released: ["quiet", t`Cancelled`],
  unreceipted: ["quiet", t`Paid, not confirmed`],
  lapsed: ["quiet", t`Too old to trace`],
};

export const stateBadge = (state) => badge(...BADGES[state]);

/** The large sign at the head of a payment or a sale. */
export const verdict = (tone, heading, ...below) =>
  h(`div.verdict.${tone}`, {}, h("span.sign", { "aria-hidden": "true" }), h("h2", {}, heading), below);

/** The stall and its customer see the same few digits, large enough to compare across a counter. */
export const saleNumber = (number) => number != null && h("p.sale-number", {}, rich`Sale ${h("bdi", {}, shortNumber(number))}`);
