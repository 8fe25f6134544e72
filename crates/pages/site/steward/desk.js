// What every one of the steward's views shares: the desk's overview, and how an amendment is made and shown.

import { download, get, post } from "../shared/api.js";
import { action, announce, badge, h, sentence, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { go, link } from "../shared/shell.js";

/**
 * The last answer to `GET /v1/steward`.
 * @type {Record<string, any>}
 */
export const desk = {};

export const refreshDesk = async () => Object.assign(desk, await get("/v1/steward"));

export async function amend(what, form) {
  const { number } = await post(`/v1/steward/${what}`, form);
  announce(`Amendment ${number} is signed and on its way.`);
  go("log");
}

export const STARTING = "This handset has just started, and is waiting to hear from the relays. That can take some minutes.";

/**
 * Waits until the desk can sign, and says so in `note`. It throws if that leaves the page first.
 * @param {HTMLElement} note
 */
export async function onceReady(note) {
  while (!(await refreshDesk()).ready) {
    note.textContent = `${STARTING} Keep this page open, and it will go on by itself.`;
    await new Promise((wake) => setTimeout(wake, 1000));
    if (!note.isConnected) throw new Error("the page was left, so nothing was signed");
  }
  note.textContent = "";
}

/** The status of a refusal to give out an amendment that five relays have yet to note. The desk waits before it refuses. */
const UNDECIDED = 409;

/** Repeats a request for as long as its amendment is undecided and `note`, which says so, is on the page. */
export async function onceReleased(request, note) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (error.status !== UNDECIDED || !note.isConnected) throw error;
      note.textContent = sentence(error);
    }
  }
}

async function saveCharter(_, element) {
  const note = element.querySelector(".problem");
  await onceReleased(() => download("charter.bin", "/v1/charter"), note);
  note.textContent = "";
}

export const savingCharter = () => action("Save today's charter", saveCharter, ".plain");

export const SLIP = { rows: 4, class: "slip", spellcheck: "false", autocapitalize: "none" };

const termsOf = ({ limit, opening }) => `with a limit of ${money(limit)}${opening ? ` and an opening balance of ${money(opening)}` : ""}`;

const DEEDS = {
  admit: (entry) => `Admitted, ${termsOf(entry)}`,
  limit: ({ limit }) => `Limit set to ${money(limit)}`,
  freeze: () => "Frozen",
  thaw: () => "May pay again",
  move: () => "Moved to a new key",
  replace: () => "Relay replaced",
  join: (entry) => `Joined a household, ${termsOf(entry)}`,
  opening: ({ opening }) => `Has the opening balance of ${money(opening)}`,
  room: ({ count }) => `Room made for ${count} more`,
  "add-relay": () => "Relay added",
  leaving: () => "Leaving",
  close: ({ heir }) => `Closed, with ${money(heir.amount)} to ${heir.member}`,
  relocate: () => "Has moved house",
  left: () => "Has left",
  stay: () => "Stays",
  rename: () => "Name corrected",
  deputy: () => "Is the deputy",
  dismiss: () => "Dismissed",
  lapse: () => "Given up",
  "hand-over": () => "Is the steward",
};

export function state({ kind, in_force, witnesses }) {
  if (in_force) return badge("good", "In force");
  if (kind === "add-relay" && witnesses >= 5) return badge("waiting", "Not heard yet");
  return badge("waiting", kind === "replace" && witnesses >= 5 ? "Catching up" : `${witnesses} of 7 so far`);
}

/** Why changes are not getting out, if the steward can do something about it. */
export function radioWarning() {
  const { radio_answering, missing, dropped } = desk;
  const warning = !radio_answering ? "This handset's radio is not answering, so no change can leave the desk. Check its cable."
    : missing ? `The desk is waiting for changes ${missing[0]} to ${missing[1]} of the last one. If you saved today's charter there, take it under More, “Catch up from a file”.`
    : dropped && `Changes ${dropped[0]} to ${dropped[1]} were dropped, since another desk was at work. Make again any that the log lacks.`;
  return warning && h("p.note.bad", {}, warning);
}

/** A curb that was lost with an earlier desk. Only the steward can say whether it is still wanted. */
export const heldNote = ({ member, change, witnesses }) =>
  h("p.note.bad", {}, h("a", { href: link("member", { name: member }) }, theirs(member)),
    `: ${change} was lost with an earlier desk, and ${witnesses} of 7 witnesses still hold their payments. Make it again, or thaw them.`);

export const amendmentRow = (entry) =>
  h("li", {}, h("div.row", {},
    h("div.grow", {}, h("strong", {}, theirs(entry.name)), h("small.wraps", {}, `${entry.number}. ${DEEDS[entry.kind](entry)}`),
      entry.waiting && h("small.wraps", {}, entry.waiting)),
    h("div.end", {}, state(entry))));
