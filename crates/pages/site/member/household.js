// What is added to a handset in use: a newcomer, a housemate's words, a backup or a later charter. And a member who will be the steward.

import { get, post } from "../shared/api.js";
import { largeCode } from "../shared/code.js";
import { action, field, form, h, show } from "../shared/dom.js";
import { t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { teachWords, wordsField } from "../shared/words.js";
import { lock, newPinFields, withOnePin } from "./door.js";
import { me } from "./me.js";

const MORE = { back: link("more"), tab: "more" };

const wordsForm = () =>
  form((typed) => post("/v1/household/words", withOnePin(typed)).then(lock), wordsField(t`Recovery words`), newPinFields(), h("button", {}, t`Start`));

const words = () => ({
  title: t`Enter recovery words`,
  ...MORE,
  body: [h("p", {}, t`This puts a housemate’s account on this handset, or gives a moved account its new key.`), wordsForm()],
});

function restore() {
  async function submit({ backup }) {
    await post("/v1/backup", backup);
    sessionStorage.isRestored = true;
    history.replaceState(null, "", link("home"));
    location.reload();
  }
  const file = field(t`Backup file`, { name: "backup", type: "file", accept: ".harrow" }, t`Nothing is lost. If you have paid or sold here already, its payments and sales go on the shelf.`);
  return { title: t`Restore a backup`, ...MORE, body: form(submit, file, h("button", {}, t`Restore it`)) };
}

function charter() {
  const outcome = h("div", { role: "status" });
  async function submit({ file }) {
    outcome.replaceChildren();
    if (!file.size) throw new Error(`file: ${t`choose the file that the steward gave you`}`);
    await post("/v1/household/charter", file);
    outcome.append(h("p.note.good", {}, t`This handset now has all the members and changes in that file.`));
  }
  const file = field(t`Charter file`, { name: "file", type: "file" }, t`It is called charter.bin. The handset takes only what the steward has signed.`);
  return { title: t`Catch up from a file`, ...MORE, body: [form(submit, file, h("button", {}, t`Take it`)), outcome] };
}

function share() {
  const step = h("div.stack");
  const turnTo = (heading, ...parts) => step.replaceChildren(h("h2", {}, heading), ...parts);
  const admitted = () => h("button.plain", { onclick: enterWords }, t`The steward has admitted me`);
  async function apply() {
    const { words, code } = await post("/v1/household/application", { household: me.name });
    teachWords(words, turnTo, () => turnTo(t`Show this code to the steward`, largeCode(code, t`Your code`), admitted()));
  }
  const enterWords = () => turnTo(t`Enter your words`, wordsForm());
  turnTo(t`Hand the phone to the newcomer`,
    h("p", {}, t`You will have an account and a PIN of your own. The handset will make 24 secret words for you. Have pen and paper ready.`),
    action(t`Make my words`, apply), admitted());
  return { title: t`Share this handset`, ...MORE, body: step };
}

function offer() {
  const step = h("div.stack");
  async function make(typed) {
    const { code } = await post("/v1/succession", typed);
    step.replaceChildren(h("p", {}, t`Show this to the present steward. A minute or two after they hand over, the steward’s pages appear under More.`), largeCode(code, t`Your code`));
  }
  step.append(h("p", {}, t`This makes a steward’s key on this handset. It counts for nothing until the present steward signs for it.`),
    h("p", {}, t`It is made from your recovery words, so they can bring the desk back. If you leave them out, only a backup that you save afterwards can.`),
    form(make, wordsField(t`Recovery words`), h("button", {}, t`Make the key`)));
  return { title: t`A new steward’s key`, ...MORE, body: step };
}

function takeOver() {
  const step = h("div.stack");
  function stage({ steward, taking_over }) {
    if (steward) return [h("p.note.good", {}, t`You are the steward.`), h("a.button", { href: "/site/steward/" }, t`Open the steward’s pages`)];
    if (taking_over) return h("p.note.waiting", {}, t`Asking every ward whether this handset has missed a change. That can take half an hour. Keep the handset on.`);
    return [h("p", {}, t`The present steward’s key will sign nothing more, and only you can hand the stewardship back.`), action(t`Take over`, () => post("/v1/succession/take-over").then(refresh), ".danger")];
  }
  const refresh = async () => show(step, await get("/v1/succession"), stage);
  return { title: t`Take over as steward`, ...MORE, body: step, refresh };
}

const handed = () => ({
  title: t`Handed over`,
  ...MORE,
  body: h("p.note", {}, t`The handover is signed and on its way. Keep this handset on until the new steward’s pages open, and then destroy your copies of the old key.`),
});

/** A code for the steward opens here, where the PIN is asked for, and goes on to the steward's pages. */
const forSteward = (view) => async (shown) => {
  const atDesk = await get("/v1/steward").then(() => true, () => false);
  if (atDesk) location.replace(`/site/steward/${link(view, shown)}`);
  const words = atDesk ? t`Opening the steward’s pages.` : t`This code is for the steward to scan, with the phone that is paired with the steward’s handset.`;
  return { title: t`A code for the steward`, back: link("home"), tab: "home", body: h("p.note", {}, words) };
};

export const householdViews = { words, restore, charter, share, offer, takeOver, handed, lodge: forSteward("lodge"), succeed: forSteward("succeed"), close: forSteward("close") };
