// @ts-check
// Offers and wants: searching those that this handset has heard, and posting one.

import { get, post } from "../shared/api.js";
import { withCounter } from "../shared/counter.js";
import { action, badge, choice, field, form, h, show, showEach, theirs } from "../shared/dom.js";
import { plural, t } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { me, time } from "./me.js";

/** @typedef {{ id: number, author: string, village: string, want: boolean, body: string, posted_s: number, expires_s: number }} Line */

export const LINE_BYTES_MAX = 100;
const OFFERS_SHOWN = 50;
const DAYS = [3, 7, 14, 30, 60];

export const isSteward = () => get("/v1/steward").then(() => true, () => false);

export const undated = () => h("p.note.waiting", {}, t`No relay has given this handset the date yet, so it cannot tell which lines are current. Try again in a few minutes.`);

/**
 * The button that takes a line down, for its author or the steward.
 * @param {Line} line
 * @param {boolean} atDesk
 */
export function takeDown({ id, author }, atDesk) {
  if (author === me.name) return action(t`Withdraw`, () => post(`/v1/lines/${id}/withdraw`).then(wake), ".danger.small");
  return atDesk && action(t`Remove, as steward`, () => post(`/v1/steward/lines/${id}/remove`).then(wake), ".danger.small");
}

/**
 * @param {Line} line
 * @param {boolean} atDesk
 */
function card(line, atDesk) {
  const { author, village, want, body, expires_s } = line;
  return h("section.card.listing", { "aria-label": body },
    h("p.spread", {}, h("strong", { dir: "auto" }, body), want ? badge("waiting", t`Wanted`) : badge("quiet", t`Offered`)),
    h("small", {}, theirs(author), " · ", theirs(village), t` · until ${time(expires_s)}`),
    h("div.pair", {},
      author !== me.name && h("a.button.plain.small", { href: link("chat", { name: author }) }, t`Write`),
      author !== me.name && !want && h("a.button.plain.small", { href: link("pay", { payee: author, note: body }) }, t`Pay`),
      takeDown(line, atDesk)));
}

export async function offers() {
  const atDesk = await isSteward();
  const [list, remark] = [h("div.stack"), h("div", { role: "status" })];
  const query = { find: "", which: "" };
  const oninput = (/** @type {{ target: HTMLInputElement }} */ { target }) => {
    Object.assign(query, { [target.name]: target.value });
    wake();
  };
  const kinds = [["", t`All`], ["offers", t`Offers`], ["wants", t`Wants`], ["mine", t`Mine`]];
  return {
    title: t`Offers and wants`,
    back: link("home"),
    tab: "home",
    body: [
      h("a.button", { href: link("posting") }, t`Post an offer or a want`),
      h("div.pair.ends", { oninput }, field(t`Search`, { type: "search", name: "find" }), choice(t`Show`, "which", kinds, "")),
      list, remark,
      h("small", {}, t`Handsets pass these on when they are near each other, so one from another village can take days to come.`)],
    async refresh() {
      const only = { offers: { want: false }, wants: { want: true }, mine: { author: me.name } }[query.which];
      const { lines, earlier, dated } = await get("/v1/offers", { find: query.find, last: OFFERS_SHOWN, ...only });
      showEach(list, lines.reverse(), (/** @type {Line} */ line) => card(line, atDesk));
      show(remark, [dated, earlier, lines.length], () => !dated ? undated()
        : earlier ? h("p.note", {}, t`There are more. Type a word to find them.`) : !lines.length && h("p.note", {}, t`This handset has heard of none.`));
    },
  };
}

export function posting() {
  /** @param {Record<string, string>} typed */
  async function submit({ want, body, days }) {
    await post("/v1/offers", { want: Boolean(want), body, days: Number(days) });
    go("offers", {}, { replace: true });
  }
  return {
    title: t`Post an offer or a want`,
    back: link("offers"),
    tab: "home",
    body: form(submit,
      choice(t`Which is it?`, "want", [["", t`I offer`], ["yes", t`I want`]], ""),
      withCounter(LINE_BYTES_MAX, field(t`What, and at what price?`, { name: "body", dir: "auto", autofocus: true }, t`One line. Every member can read it.`)),
      choice(t`Show it for`, "days", DAYS.map((days) => [String(days), plural(days, "day")]), "30"),
      h("small", {}, t`You can have five at a time. Posting the same words again renews one.`),
      h("button.large", {}, t`Post it`)),
  };
}
