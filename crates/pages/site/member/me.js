// The member who has unlocked the handset, and the small parts that several views draw.

import { get } from "../shared/api.js";
import { badge, field, h, showEach, theirs } from "../shared/dom.js";
import { plural, when } from "../shared/format.js";

const NAMES_SHOWN_MAX = 30;
const AVATAR_HUES = [210, 265, 330, 20, 190, 300];

/** `account` and `inbox` are the API's answers, kept fresh. */
export const me = { name: null, hasPin: false, clock: null, account: null, inbox: [] };

export const time = (seconds) => when(seconds, me.clock);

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
    h("span.grow", {}, h("strong", {}, theirs(name)), below && h("small", {}, below)),
    h("span.end", {}, end)));

const BADGES = {
  pending: ["waiting", "Pending"],
  completed: ["good", "Paid"],
  refused: ["bad", "Refused"],
  released: ["quiet", "Released"],
};

export const stateBadge = (state) => badge(...BADGES[state]);

/** The large sign at the head of a payment or a sale. */
export const verdict = (tone, heading, ...below) =>
  h(`div.verdict.${tone}`, {}, h("span.sign", { "aria-hidden": "true" }), h("h2", {}, heading), below);

export const plain = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

/** The directory, with a search box. `linkTo(name)` is where picking a name leads, and Enter picks the first. */
export async function directory(label, linkTo) {
  const names = (await get("/v1/directory")).filter((name) => name !== me.name).sort(new Intl.Collator().compare);
  const rows = h("ul.rows", { "data-empty": "No member has that name." });
  const tally = h("small", { role: "status" });
  const search = (typed) => {
    const wanted = plain(typed.trim());
    const found = names.filter((name) => plain(name).includes(wanted));
    found.sort((one, other) => plain(other).startsWith(wanted) - plain(one).startsWith(wanted));
    showEach(rows, found.slice(0, NAMES_SHOWN_MAX), (name) => personRow(linkTo(name), name));
    const hint = found.length > NAMES_SHOWN_MAX ? ". Type more of the name to see the rest." : "";
    tally.textContent = plural(found.length, "member") + hint;
  };
  search("");
  const box = field(label, {
    type: "search",
    placeholder: "Search by name",
    autofocus: true,
    oninput: (event) => search(event.target.value),
    onkeydown: (event) => event.key === "Enter" && rows.querySelector("a")?.click(),
  });
  return [box, rows, tally];
}
