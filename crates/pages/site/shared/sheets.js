// @ts-check
// Importing a spreadsheet, from a file or pasted. Nothing changes until its preview is accepted.

import { action, field, form, h, theirs } from "./dom.js";
import { plural } from "./format.js";

/** @typedef {{ added: number, updated: number, unchanged: number, unused: string[], notes: string[], faults: string[] }} Import */
/** @typedef {{ summary: string[], faults?: string[], accept: (note: HTMLElement) => Promise<string> }} Preview */

/**
 * What an import of members would do, in sentences.
 * @param {Import} found
 * @param {string} verb What becomes of the new ones.
 */
export const summaryOf = ({ added, updated, unchanged, unused, notes }, verb) => [
  `${plural(added, "member")} will be ${verb}, ${updated} changed, and ${unchanged} left as they are.`,
  ...(unused.length ? [`Columns that are not used: “${unused.join("”, “")}”.`] : []),
  ...notes,
];

/**
 * @param {string} title
 * @param {string} hint
 * @param {(file: Blob, chosen: Record<string, string>) => Promise<Preview>} preview
 * @param {HTMLElement[]} choices Further fields.
 */
export function importer(title, hint, preview, ...choices) {
  const outcome = h("div.stack", { role: "status" });
  /** @param {{ file: File, rows: string }} typed */
  async function submit({ file, rows, ...chosen }) {
    outcome.replaceChildren();
    if (!file.size && !rows.trim()) throw new Error(file.name ? "file: that file is empty: choose another" : "file: choose a file, or paste the rows");
    const { summary, faults = [], accept } = await preview(new Blob([file.size ? await file.arrayBuffer() : rows]), chosen);
    const accepting = action("Accept", async () => outcome.replaceChildren(h("p.note.good", {}, await accept(accepting.querySelector(".problem")))));
    const refusing = h("div.problem", {}, `Nothing is imported until ${faults.length > 1 ? "these are" : "this is"} mended:`,
      h("ul", {}, faults.map((fault) => h("li", {}, theirs(fault)))));
    outcome.append(...summary.map((words) => h("p", {}, theirs(words))), faults.length ? refusing : accepting);
  }
  const asking = form(submit,
    field("File", { name: "file", type: "file", accept: ".xlsx,.csv,.tsv,.txt" }, `An .xlsx workbook or a CSV file. ${hint}`),
    field("Or paste the rows, with their headings", { name: "rows", rows: 3 }),
    choices, h("button.plain", {}, "Preview"));
  const { file, rows } = asking.elements;
  file.addEventListener("input", () => (rows.value = ""));
  rows.addEventListener("input", () => (file.value = ""));
  asking.addEventListener("input", () => outcome.replaceChildren());
  return h("details", {}, h("summary", {}, title), h("div.stack", {}, asking, outcome));
}
