// A locked handset: who is it, and what is their PIN?

import { post } from "../shared/api.js";
import { field, form, h, theirs } from "../shared/dom.js";
import { draftsSealed } from "../shared/drafts.js";
import { t } from "../shared/phrases.js";
import { link, wake } from "../shared/shell.js";
import { wordsField } from "../shared/words.js";
import { languagePicker } from "./language.js";
import { avatar } from "./me.js";

const IDLE_MS = 5 * 60_000;
/** A stallholder's hands are busy, and the till must stay in sight. */
const WATCHED = /^#\/(till\??$|(sale|code|ask)(\?|$))/;

export const pinField = (label, name, more = {}, hint = null) =>
  field(label, { name, type: "password", inputmode: "numeric", maxlength: 12, ...more }, hint);

export const newPinFields = () => [
  pinField(t`New PIN`, "new_pin", {}, t`From 4 to 12 digits.`),
  pinField(t`New PIN again`, "again"),
];

/** What was typed, without the second copy of the PIN. */
export function withOnePin({ again, ...typed }) {
  if (again !== typed.new_pin) throw new Error(`again: ${t`the two PINs differ: type the same one twice`}`);
  return typed;
}

export async function enter(path, values, then = location.href) {
  Object.assign(sessionStorage, await post(path, values), { touchedAt: Date.now() });
  history.replaceState(null, "", then);
  location.reload();
}

export async function lock() {
  // The page forgets the session at once, since the handset may be out of reach and slow to fail.
  const ended = post("/v1/lock").catch(() => {});
  sessionStorage.clear();
  document.body.replaceChildren();
  await Promise.all([ended, draftsSealed()]);
  history.replaceState(null, "", "/");
  location.reload();
}

export const wasLeft = () => Boolean(sessionStorage.wasLeft);

/**
 * For what the till's page offers beside selling.
 * @param {() => Promise<void>} act
 */
export const unlessLeft = (act) => () => (wasLeft() ? lock() : act());

/** Says whether it has locked already. The last touch is kept beside the session, which outlives the page. */
export function lockWhenIdle({ hasTill = false } = {}) {
  const isWatched = () => hasTill && WATCHED.test(location.hash);
  // A clock that is set back must not hold the lock off.
  const isIdle = () => Math.abs(Date.now() - (sessionStorage.touchedAt ?? 0)) > IDLE_MS;
  const touch = () => (sessionStorage.touchedAt = Date.now());
  // Only a till that has stayed in sight is spared, and not one that is typed into the address afterwards.
  let wasWatched = isWatched() && (!isIdle() || sessionStorage.wasWatched === "true");
  function check() {
    if (!sessionStorage.session) return true;
    if (isIdle() && !wasWatched) return lock() && true;
    // Anyone may have picked up a till that was left, so from then on the page only sells.
    if (isIdle() && !wasLeft()) {
      sessionStorage.wasLeft = true;
      wake();
    }
    if (wasLeft() && !isWatched()) return lock() && true;
    sessionStorage.wasWatched = wasWatched = isWatched();
    return false;
  }
  for (const kind of ["pointerdown", "keydown"]) addEventListener(kind, () => check() || touch());
  addEventListener("hashchange", check);
  setInterval(check, 1000);
  return check();
}

/** The address is left alone, so that a stall's code still leads on to its payment. */
export function door({ exchange, members }) {
  const step = h("div.stack");
  const turnTo = (...parts) => {
    step.replaceChildren(...parts.filter(Boolean));
    step.querySelector("input, textarea, button").focus({ preventScroll: true });
  };
  const greet = (member) => h("div.person", {}, avatar(member), h("h2", {}, theirs(member)));
  const other = (label, onclick) => h("button.plain", { onclick }, label);
  const someoneElse = () => members.length > 1 && other(t`Someone else`, who);

  const choosePin = (member, ...proof) => turnTo(greet(member),
    form((typed) => enter("/v1/pin", { member, ...withOnePin(typed) }), proof, newPinFields(), h("button", {}, t`Set PIN`)),
    someoneElse());

  const askPin = (member) => turnTo(greet(member),
    form(({ pin }) => enter("/v1/unlock", { member, pin }), pinField(t`PIN`, "pin", { autofocus: true }), h("button", {}, t`Unlock`)),
    other(t`I forgot my PIN`, () => choosePin(member, wordsField(t`Your recovery words`))),
    someoneElse());

  const pick = ({ member, has_pin }) =>
    has_pin ? askPin(member) : choosePin(member, h("p", {}, t`Choose a PIN, so that only you can read your texts and spend your money.`),
      members.length > 1 && wordsField(t`Your recovery words`));

  const who = () => turnTo(h("h2", {}, t`Who is it?`),
    ...members.map((own) => h("button.plain.who", { onclick: () => pick(own) }, avatar(own.member), theirs(own.member))));

  if (members.length > 1) who();
  else pick(members[0]);
  const comfort = h("small", {}, t`Texts and payments still arrive while the handset is locked.`);
  return { title: exchange, body: [step, comfort, h("a", { href: link("lost") }, t`I lost my handset`), languagePicker()] };
}
