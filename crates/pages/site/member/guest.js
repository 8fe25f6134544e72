// @ts-check
// A spare handset that a member has borrowed. It only pays.

import { get, post } from "../shared/api.js";
import { action, h, showEach, theirs } from "../shared/dom.js";
import { t } from "../shared/phrases.js";
import { link, rest } from "../shared/shell.js";
import { me } from "./me.js";
import { line } from "./statement.js";

const LINES_SHOWN = 20;

async function handBack() {
  await post("/v1/hand-back");
  while (!(await get("/v1/household").then(({ blank }) => blank, () => false))) await rest(new AbortController().signal);
  sessionStorage.clear();
  location.replace("/");
}

export function guestHome() {
  const lines = h("ul.rows", { "data-empty": t`No payments yet.` });
  return {
    title: theirs(me.name),
    body: [
      h("p.note", {}, t`You have borrowed this handset, and can only pay with it. Your balance, your texts and what you are paid are on your own.`),
      h("a.button.large", { href: link("pay") }, t`Pay`), lines,
      action(t`Erase my key, and hand it back`, handBack, ".danger")],
    async refresh() {
      /** @type {{ id: number | null }[]} */
      const all = (await get("/v1/statement", { limit: LINES_SHOWN })).lines;
      showEach(lines, all.filter(({ id }) => id != null).map((it) => ({ ...it, balance: null })), line);
    },
  };
}
