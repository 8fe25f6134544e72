// @ts-check
// A spare handset that a member has borrowed. It only pays.

import { get, post } from "../shared/api.js";
import { action, h, show, showEach, theirs } from "../shared/dom.js";
import { t } from "../shared/phrases.js";
import { said } from "../shared/said.js";
import { link, rest } from "../shared/shell.js";
import { me } from "./me.js";
import { line } from "./statement.js";

const LINES_SHOWN = 20;

/** @param {boolean} withoutNotes */
async function handBack(withoutNotes) {
  await post(withoutNotes ? "/v1/hand-back?without_notes=true" : "/v1/hand-back");
  while (!(await get("/v1/household").then(({ blank }) => blank, () => false))) await rest(new AbortController().signal);
  sessionStorage.clear();
  location.replace("/");
}

/** @param {string[]} troubles */
const drawTroubles = (troubles) => troubles.map((words) => h("p.note.waiting", {}, said(words)));

export const guestMore = () => ({
  title: t`More`,
  body: [h("a.button.plain", { href: link("words") }, t`Enter recovery words`), h("a.button.plain", { href: link("meanings") }, t`What the words mean`)],
});

export function guestHome() {
  const troubles = h("div.stack");
  const forcing = Object.assign(action(t`Hand it back without the note`, () => handBack(true), ".plain"), { hidden: true });
  const erase = () => handBack(false).catch((refusal) => {
    forcing.hidden = !refusal.message.startsWith("without_notes:");
    throw refusal;
  });
  const lines = h("ul.rows", { "data-empty": t`No payments yet.` });
  return {
    title: theirs(me.name),
    body: [
      h("p.note", {}, t`You have borrowed this handset, and can only pay with it. Your balance, your texts and what you are paid are on your own.`),
      troubles, h("a.button.large", { href: link("pay") }, t`Pay`), lines,
      action(t`Erase my key, and hand it back`, erase, ".danger"), forcing],
    async refresh() {
      show(troubles, me.account.troubles, drawTroubles);
      troubles.hidden = !troubles.childElementCount;
      /** @type {{ id: number | null }[]} */
      const all = (await get("/v1/statement", { limit: LINES_SHOWN })).lines;
      showEach(lines, all.filter(({ id }) => id != null).map((it) => ({ ...it, balance: null })), line);
    },
  };
}
