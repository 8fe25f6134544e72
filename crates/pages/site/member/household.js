// What is added to a handset in use: a newcomer, a housemate's words, a backup or a later charter. And a member who will be the steward.

import { get, post } from "../shared/api.js";
import { largeCode } from "../shared/code.js";
import { action, field, form, h, show } from "../shared/dom.js";
import { link } from "../shared/shell.js";
import { teachWords, wordsField } from "../shared/words.js";
import { lock, newPinFields, withOnePin } from "./door.js";
import { me } from "./me.js";

const MORE = { back: link("more"), tab: "more" };

const wordsForm = () =>
  form((typed) => post("/v1/household/words", withOnePin(typed)).then(lock), wordsField("Recovery words"), newPinFields(), h("button", {}, "Start"));

const words = () => ({
  title: "Enter recovery words",
  ...MORE,
  body: [h("p", {}, "This puts a housemate’s account on this handset, or gives a moved account its new key."), wordsForm()],
});

function restore() {
  async function submit({ backup }) {
    await post("/v1/backup", backup);
    sessionStorage.isRestored = true;
    history.replaceState(null, "", link("home"));
    location.reload();
  }
  const file = field("Backup file", { name: "backup", type: "file", accept: ".harrow" }, "Nothing is lost. If you have paid, sold or written here already, its payments and sales go on the shelf.");
  return { title: "Restore a backup", ...MORE, body: form(submit, file, h("button", {}, "Restore it")) };
}

function charter() {
  const outcome = h("div", { role: "status" });
  async function submit({ file }) {
    outcome.replaceChildren();
    if (!file.size) throw new Error("file: choose the file that the steward gave you");
    await post("/v1/household/charter", file);
    outcome.append(h("p.note.good", {}, "This handset now has all the members and changes in that file."));
  }
  const file = field("Charter file", { name: "file", type: "file" }, "It is called charter.bin. The handset takes only what the steward has signed.");
  return { title: "Catch up from a file", ...MORE, body: [form(submit, file, h("button", {}, "Take it")), outcome] };
}

function share() {
  const step = h("div.stack");
  const turnTo = (heading, ...parts) => step.replaceChildren(h("h2", {}, heading), ...parts);
  const admitted = () => h("button.plain", { onclick: enterWords }, "The steward has admitted me");
  async function apply() {
    const { words, code } = await post("/v1/household/application", { household: me.name });
    teachWords(words, turnTo, () => turnTo("Show this code to the steward", largeCode(code, "Your code"), admitted()));
  }
  const enterWords = () => turnTo("Enter your words", wordsForm());
  turnTo("Hand the phone to the newcomer",
    h("p", {}, "You will have an account and a PIN of your own. The handset will make 24 secret words for you. Have pen and paper ready."),
    action("Make my words", apply), admitted());
  return { title: "Share this handset", ...MORE, body: step };
}

function offer() {
  const step = h("div.stack");
  async function make(typed) {
    const { code } = await post("/v1/succession", typed);
    step.replaceChildren(h("p", {}, "Show this to the present steward. A minute or two after they hand over, the steward’s pages appear under More."), largeCode(code, "Your code"));
  }
  step.append(h("p", {}, "This makes a steward’s key on this handset. It counts for nothing until the present steward signs for it."),
    h("p", {}, "It is made from your recovery words, so they can bring the desk back. If you leave them out, only a backup that you save afterwards can."),
    form(make, wordsField("Recovery words"), h("button", {}, "Make the key")));
  return { title: "A new steward’s key", ...MORE, body: step };
}

function takeOver() {
  const step = h("div.stack");
  function stage({ steward, taking_over }) {
    if (steward) return [h("p.note.good", {}, "You are the steward."), h("a.button", { href: "/site/steward/" }, "Open the steward’s pages")];
    if (taking_over) return h("p.note.waiting", {}, "Asking every ward whether this handset has missed a change. That can take half an hour. Keep the handset on.");
    return [h("p", {}, "The present steward’s key will sign nothing more, and only you can hand the stewardship back."), action("Take over", () => post("/v1/succession/take-over").then(refresh), ".danger")];
  }
  const refresh = async () => show(step, await get("/v1/succession"), stage);
  return { title: "Take over as steward", ...MORE, body: step, refresh };
}

const handed = () => ({
  title: "Handed over",
  ...MORE,
  body: h("p.note", {}, "The handover is signed and on its way. Keep this handset on until the new steward’s pages open, and then destroy your copies of the old key."),
});

/** A code for the steward opens here, where the PIN is asked for, and goes on to the steward's pages. */
const forSteward = (view) => async (shown) => {
  const atDesk = await get("/v1/steward").then(() => true, () => false);
  if (atDesk) location.replace(`/site/steward/${link(view, shown)}`);
  const words = atDesk ? "Opening the steward’s pages." : "This code is for the steward to scan, with the phone that is paired with the steward’s handset.";
  return { title: "A code for the steward", back: link("home"), tab: "home", body: h("p.note", {}, words) };
};

export const householdViews = { words, restore, charter, share, offer, takeOver, handed, lodge: forSteward("lodge"), succeed: forSteward("succeed") };
