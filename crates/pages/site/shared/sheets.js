// @ts-check
// Importing a spreadsheet, from a file or pasted. Nothing changes until its preview is accepted.

import { action, field, form, h, theirs } from "./dom.js";
import { plural, t } from "./phrases.js";
import { said } from "./said.js";

/** @typedef {{ added: number, updated: number, unchanged: number, unused: string[], notes: string[], faults: string[] }} Import */
/** @typedef {{ summary: string[], details?: HTMLElement | false, faults?: string[], obstacle?: string, label?: string,
 *   accept: ((note: HTMLElement) => Promise<string>) | null }} Preview */

/** @param {string[]} unused */
export const unusedColumns = (unused) => (unused.length ? [t`Columns that are not used: “${unused.join("”, “")}”.`] : []);

/**
 * What an import of members would do, in sentences.
 * @param {Import} found
 * @param {string} verb What becomes of the new ones.
 */
export const summaryOf = ({ added, updated, unchanged, unused, notes }, verb) => [
  t`${plural(added, "member")} will be ${verb}, ${updated} changed, and ${unchanged} left as they are.`,
  ...unusedColumns(unused),
  ...notes,
];

/**
 * A form whose `preview` is shown below it, until anything in it changes.
 * @param {(typed: any) => Promise<Preview>} preview
 * @param {(HTMLElement | HTMLElement[])[]} fields
 */
export function previewForm(preview, ...fields) {
  const outcome = h("div.stack", { role: "status" });
  /** @param {unknown} typed */
  async function submit(typed) {
    outcome.replaceChildren();
    const { summary, details, faults = [], obstacle = t`Nothing is imported`, label = t`Accept`, accept } = await preview(typed);
    const accepting = accept && action(label, async () => outcome.replaceChildren(h("p.note.good", {}, await accept(accepting.querySelector(".problem")))));
    const refusing = h("div.problem", {}, faults.length > 1 ? t`${obstacle} until these are mended:` : t`${obstacle} until this is mended:`,
      h("ul", {}, faults.map((fault) => h("li", {}, theirs(said(fault))))));
    outcome.append(...summary.map((words) => h("p", {}, theirs(said(words)))), ...(faults.length ? [refusing, details] : [details, accepting]).filter(Boolean));
    outcome.scrollIntoView({ block: "nearest" });
  }
  const asking = form(submit, fields, h("button.plain", {}, t`Preview`));
  asking.addEventListener("input", () => outcome.replaceChildren());
  return h("div.stack", {}, asking, outcome);
}

/**
 * @param {string} hint
 * @param {(file: Blob, chosen: Record<string, string>) => Promise<Preview>} preview
 * @param {HTMLElement[]} choices Further fields.
 */
export function importForm(hint, preview, ...choices) {
  /** @param {{ file: File, rows: string }} typed */
  async function read({ file, rows, ...chosen }) {
    if (!file.size && !rows.trim()) throw new Error(`file: ${file.name ? t`that file is empty: choose another` : t`choose a file, or paste the rows`}`);
    return preview(new Blob([file.size ? await file.arrayBuffer() : rows]), chosen);
  }
  const element = previewForm(read,
    field(t`File`, { name: "file", type: "file", accept: ".xlsx,.csv,.tsv,.txt" }, t`An .xlsx workbook or a CSV file. ${hint}`),
    field(t`Or paste the rows, with their headings`, { name: "rows", rows: 3 }), choices);
  const { file, rows } = element.querySelector("form").elements;
  file.addEventListener("input", () => (rows.value = ""));
  rows.addEventListener("input", () => (file.value = ""));
  return element;
}

/**
 * The same, folded away under a title.
 * @param {string} title
 * @param {Parameters<typeof importForm>} parts
 */
export const importer = (title, ...parts) => h("details", {}, h("summary", {}, title), importForm(...parts));
