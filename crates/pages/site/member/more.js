// Keeping the account safe.

import { download, get } from "../shared/api.js";
import { action, form, h } from "../shared/dom.js";
import { saveJournal } from "../shared/journal.js";
import { link } from "../shared/shell.js";
import { wordsField } from "../shared/words.js";
import { enter, newPinFields, pinField, withOnePin } from "./door.js";
import { me, time } from "./me.js";
import { chime, isMuted, setMuted } from "./news.js";

const card = (heading, words, control) => h("section.card", {}, h("h2", {}, heading), h("p.soft", {}, words), control);
const way = (view, label) => h("a.button.plain", { href: link(view) }, label);

function soundSwitch() {
  const label = () => (isMuted() ? "Turn the sound on" : "Turn the sound off");
  const onclick = ({ target }) => {
    setMuted(!isMuted());
    target.textContent = label();
    chime("payment");
  };
  return h("button.plain", { onclick }, label());
}

const isSteward = () => get("/v1/steward").then(() => true, () => false);

/** @param {{ number: number, as_of_s: number }} audit */
const keptAudit = ({ number, as_of_s }) => action(`Save the audit of ${time(as_of_s)}`, () => saveJournal(`harrow-${number}.journal`, { number }), ".plain");

export async function more() {
  const [atDesk, { deputy }] = await Promise.all([isSteward(), get("/v1/succession").catch(() => ({}))]);
  const audits = !atDesk && (await get("/v1/steward/audits").catch(() => false));
  const body = [
    deputy && card("Deputy", "You can take the steward’s place if they cannot go on.", way("takeOver", "Take over as steward")),
    atDesk && card("Steward", "Members, relays, notices and the audit.", h("a.button", { href: "/site/steward/" }, "Open the steward’s pages")),
    audits && card("Your time as the steward", "Give the records to the new steward, who adds them under Audit. Nobody else can open them.",
      h("div.stack", {}, action("Save the desk’s records", () => download("desk-records", "/v1/steward/records"), ".plain"), audits.toReversed().map(keptAudit))),
    me.hasPin
      ? card("PIN", "Your PIN is set. The handset locks after five idle minutes, except at the till.", way("pin", "Change my PIN"))
      : card("PIN", "You have no PIN, so whoever picks up this handset can read and spend.", way("pin", "Choose a PIN")),
    card("Sound", "A chime when a text or a payment comes, while these pages are open and unlocked.", soundSwitch()),
    card("Phones", "Only the phones that are paired with this handset can open it.", way("phones", "Pair or unpair a phone")),
    card("Backup", "Your money needs no backup, but your texts, notes and receipts do. Only the household’s recovery words open the file.",
      h("div.stack", {}, action("Save a backup", () => download(`backup-${new Date().toISOString().slice(0, 10)}.harrow`, "/v1/backup"), ".plain"),
        way("restore", "Restore a backup"), way("shelves", "The shelf"))),
    card("Recovery words", "The 24 words that you wrote down on joining bring your account back. The handset does not keep them, so a thief cannot find them.",
      h("div.stack", {}, way("lost", "I lost my handset"), way("words", "Enter recovery words"))),
    card("Household", "Several members can share this handset, each with an account and a PIN of their own.", way("share", "Add someone")),
    card("New members", "When many join at once, the radio takes hours to bring their names. The steward’s file is quicker.", way("charter", "Catch up from a file")),
    card("Upgrade", "The steward gives out a file when there is a new version.", way("upgrade", "Upgrade this handset")),
    h("a", { href: link("meanings") }, "What the words mean"),
    h("a", { href: link("offer") }, atDesk ? "Change the steward’s key" : "Become the steward"),
  ];
  return { title: "More", body };
}

export function pin() {
  const submit = (typed) => enter("/v1/pin", { member: me.name, ...withOnePin(typed) }, link("more"));
  const old = me.hasPin ? pinField("Old PIN", "pin", { autofocus: true }) : me.isSharing && wordsField("Your recovery words");
  return { title: "PIN", back: link("more"), tab: "more", body: form(submit, old, newPinFields(), h("button", {}, "Set PIN")) };
}

/** A newcomer's code opens here, where the PIN is asked for, and goes on to the steward's pages. */
export async function admit(shown) {
  const atDesk = await isSteward();
  if (atDesk) location.replace(`/site/steward/${link("admit", shown)}`);
  const words = atDesk ? "Opening the steward’s pages." : "This is a newcomer’s code. It is for the steward to scan, with the phone that is paired with the steward’s handset.";
  return { title: "A newcomer’s code", back: link("home"), tab: "home", body: h("p.note", {}, words) };
}
