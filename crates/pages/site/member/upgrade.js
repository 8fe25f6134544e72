// @ts-check
// Installing a release that the steward has signed.

import { get, post, withQuery } from "../shared/api.js";
import { field, form, h, show } from "../shared/dom.js";
import { t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";

/** @param {{version: string, waiting: boolean, outcome: string | null}} standing */
const describe = ({ version, waiting, outcome }) => [
  h("p", {}, t`This handset runs Harrow ${version}.`),
  waiting && h("p.note.waiting", {}, t`The upgrade is waiting to be installed. Keep the handset on: it will stop answering for a minute or so.`),
  outcome && h("p.note", {}, outcome),
];

export function upgrade() {
  const standing = h("div.stack");
  const refresh = async () => show(standing, await get("/v1/upgrade"), describe);
  const giver = field(t`The steward who gave you this file`, { name: "steward" }, t`Leave it empty if the file came from anyone else.`);
  /** @param {Error} refusal */
  function askForGiver(refusal) {
    if (refusal.message.startsWith("steward:")) file.after(giver);
    throw refusal;
  }
  /** @param {{file: File, steward?: string}} chosen */
  const submit = ({ file, steward }) => post(withQuery("/v1/upgrade", { steward: steward?.trim() }), file).then(refresh, askForGiver);
  const file = field(t`Upgrade file`, { name: "file", type: "file" }, t`Get it from the steward. Your money, texts and phones stay as they are.`);
  return { title: t`Upgrade`, back: link("more"), tab: "more", body: [standing, form(submit, file, h("button", {}, t`Install it`))], refresh };
}
