// What every view shares: the plan as the folder has it, and how it is changed.

import { get, post } from "../shared/api.js";
import { h, sentence, theirs } from "../shared/dom.js";
import { link, wake } from "../shared/shell.js";

/** The last answer to `GET /v1/proposal`. */
export const plan = {};

export const refreshPlan = async () => Object.assign(plan, await get("/v1/proposal"));

/** The plan before and after the last change, while that has had no answer. */
let unanswered = null;

function edited(proposal, edit) {
  const copy = structuredClone(proposal);
  edit(copy);
  return copy;
}

/** Whether this is that change again. It may have been saved, so it must not be made to a fresh copy. */
function isRepeat(edit) {
  try {
    return JSON.stringify(edited(unanswered.before, edit)) === JSON.stringify(unanswered.after);
  } catch {
    return false;
  }
}

/** `edit(proposal)` changes a fresh copy, so that what was saved meanwhile in another tab or by hand is kept. */
export async function change(edit) {
  const before = unanswered && isRepeat(edit) ? unanswered.before : (await get("/v1/proposal")).proposal;
  const after = edited(before, edit);
  unanswered = null;
  Object.assign(plan, await post("/v1/proposal", after).catch((refusal) => {
    if (refusal.status === 0) unanswered = { before, after };
    throw refusal;
  }));
  wake();
}

export const ofKind = (kind) => plan.proposal.places.filter((place) => place.kind === kind);

export const next = (view, label) => h("a.button.plain", { href: link(view) }, `Next: ${label}`);

export const obstacles = (tone) => plan.coverage.obstacles.map((words) => h(`p.note.${tone}`, {}, theirs(sentence({ message: words }))));

export const foundedNote = () => plan.founded && h("p.note.waiting", {}, "This exchange has been founded. What you change here does not reach it: use the steward’s pages on your handset.");
