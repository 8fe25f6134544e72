// What every view shares: the plan as the folder has it, and how it is changed.

import { get, post } from "../shared/api.js";
import { field, form, h, sentence, theirs } from "../shared/dom.js";
import { link, wake } from "../shared/shell.js";

/** The last answer to `GET /v1/proposal`. */
export const plan = {};

export const refreshPlan = async () => Object.assign(plan, await get("/v1/proposal"));

/** `edit(proposal)` changes a fresh copy, so that what was saved meanwhile in another tab or by hand is kept. */
export async function change(edit) {
  const { proposal } = await get("/v1/proposal");
  edit(proposal);
  Object.assign(plan, await post("/v1/proposal", proposal));
  wake();
}

export const ofKind = (kind) => plan.proposal.places.filter((place) => place.kind === kind);

export const next = (view, label) => h("a.button.plain", { href: link(view) }, `Next: ${label}`);

export const obstacles = (tone) => plan.coverage.obstacles.map((words) => h(`p.note.${tone}`, {}, theirs(sentence({ message: words }))));

export const foundedNote = () => plan.founded && h("p.note.waiting", {}, "This exchange has been founded. What you change here does not reach it: use the steward’s pages on your handset.");

/** `take(typed)` imports the form's `file`, and says what it did. `choices` are further fields. */
export function importer(what, hint, take, ...choices) {
  const done = h("p.note.good", { role: "status" });
  async function submit({ file, ...chosen }) {
    done.textContent = "";
    if (!file.size) throw new Error(file.name ? "file: that file is empty: choose another" : "file: choose the file first");
    done.textContent = await take({ file, ...chosen });
  }
  return h("details", {}, h("summary", {}, `Import ${what} from a file`),
    h("div.stack", {}, form(submit, field("CSV file", { name: "file", type: "file", accept: ".csv,text/csv" }, hint), choices, h("button.plain", {}, "Import")), done));
}
