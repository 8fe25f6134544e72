// @ts-check
// Picking a few members.

import { get } from "../shared/api.js";
import { field, h, showEach, theirs } from "../shared/dom.js";
import { search } from "../shared/names.js";
import { t } from "../shared/phrases.js";
import { me } from "./me.js";

const NAMES_SHOWN = 6;

/**
 * Those who are picked stay at the head of the list, whatever is searched for.
 * @param {string} label
 * @param {number} most
 * @param {string[]} picked
 */
export async function picker(label, most, picked) {
  /** @type {string[]} */
  const all = (await get("/v1/directory")).filter((/** @type {string} */ name) => name !== me.name).sort(new Intl.Collator().compare);
  const [chosen, rows] = [new Set(picked), h("ul.rows", { "data-empty": t`No member has that name.` })];
  /** @param {string} name */
  function row(name) {
    const onchange = (/** @type {{ target: HTMLInputElement }} */ { target }) => {
      target.checked &&= chosen.size < most;
      chosen[target.checked ? "add" : "delete"](name);
    };
    return h("li", {}, h("label.row", {}, h("input", { type: "checkbox", checked: chosen.has(name), onchange }), theirs(name)));
  }
  const find = (typed = "") => showEach(rows, [...chosen, ...search(all, typed).filter((name) => !chosen.has(name)).slice(0, NAMES_SHOWN)], row);
  const oninput = (/** @type {{ target: HTMLInputElement }} */ { target }) => find(target.value);
  // Enter here must not send the form that this is in.
  const onkeydown = (/** @type {KeyboardEvent} */ event) => event.key === "Enter" && event.preventDefault();
  find();
  return { element: h("div.stack", {}, field(label, { type: "search", placeholder: t`Search by name`, oninput, onkeydown }), rows), names: () => [...chosen] };
}
