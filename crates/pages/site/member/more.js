// Keeping the account safe.

import { download, get } from "../shared/api.js";
import { action, form, h } from "../shared/dom.js";
import { saveJournal } from "../shared/journal.js";
import { t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { wordsField } from "../shared/words.js";
import { enter, newPinFields, pinField, withOnePin } from "./door.js";
import { languagePicker } from "./language.js";
import { me, time } from "./me.js";
import { chime, isMuted, setMuted } from "./news.js";

const card = (heading, words, control) => h("section.card", {}, h("h2", {}, heading), h("p.soft", {}, words), control);
const way = (view, label) => h("a.button.plain", { href: link(view) }, label);

function soundSwitch() {
  const label = () => (isMuted() ? t`Turn the sound on` : t`Turn the sound off`);
  const onclick = ({ target }) => {
    setMuted(!isMuted());
    target.textContent = label();
    chime("payment");
  };
  return h("button.plain", { onclick }, label());
}

const isSteward = () => get("/v1/steward").then(() => true, () => false);

/** @param {{ number: number, as_of_s: number }} audit */
const keptAudit = ({ number, as_of_s }) => action(t`Save the audit of ${time(as_of_s)}`, () => saveJournal(`harrow-${number}.journal`, { number }), ".plain");

export async function more() {
  const [atDesk, { deputy }] = await Promise.all([isSteward(), get("/v1/succession").catch(() => ({}))]);
  const audits = !atDesk && (await get("/v1/steward/audits").catch(() => false));
  const body = [
    deputy && card(t`Deputy`, t`You can take the steward’s place if they cannot go on.`, h("div.stack", {}, way("takeOver", t`Take over as steward`), way("consent", t`Close an account`))),
    atDesk && card(t`Steward`, t`Members, relays, notices and the audit.`, h("a.button", { href: "/site/steward/" }, t`Open the steward’s pages`)),
    audits && card(t`Your time as the steward`, t`Give the records to the new steward, who adds them under Audit. Nobody else can open them.`,
      h("div.stack", {}, action(t`Save the desk’s records`, () => download("desk-records", "/v1/steward/records"), ".plain"), audits.toReversed().map(keptAudit))),
    me.hasPin
      ? card(t`PIN`, t`Your PIN is set. The handset locks after five idle minutes, except at the till.`, way("pin", t`Change my PIN`))
      : card(t`PIN`, t`You have no PIN, so whoever picks up this handset can read and spend.`, way("pin", t`Choose a PIN`)),
    h("section.card", {}, languagePicker()),
    card(t`Sound`, t`A chime when a text or a payment comes, while these pages are open and unlocked.`, soundSwitch()),
    card(t`Phones`, t`Only the phones that are paired with this handset can open it.`, way("phones", t`Pair or unpair a phone`)),
    card(t`Backup`, t`Your money needs no backup, but your texts, notes and receipts do. Only the household’s recovery words open the file.`,
      h("div.stack", {}, action(t`Save a backup`, () => download(`backup-${new Date().toISOString().slice(0, 10)}.harrow`, "/v1/backup"), ".plain"),
        way("restore", t`Restore a backup`), way("shelves", t`The shelf`))),
    card(t`Recovery words`, t`The 24 words that you wrote down on joining bring your account back. The handset does not keep them, so a thief cannot find them.`,
      h("div.stack", {}, way("lost", t`I lost my handset`), way("words", t`Enter recovery words`))),
    card(t`Household`, t`Several members can share this handset, each with an account and a PIN of their own.`, way("share", t`Add someone`)),
    card(t`New members`, t`When many join at once, the radio takes hours to bring their names. The steward’s file is quicker.`, way("charter", t`Catch up from a file`)),
    card(t`Upgrade`, t`The steward gives out a file when there is a new version.`, way("upgrade", t`Upgrade this handset`)),
    h("a", { href: link("meanings") }, t`What the words mean`),
    h("a", { href: link("offer") }, atDesk ? t`Change the steward’s key` : t`Become the steward`),
  ];
  return { title: t`More`, body };
}

export function pin() {
  const submit = (typed) => enter("/v1/pin", { member: me.name, ...withOnePin(typed) }, link("more"));
  const old = me.hasPin ? pinField(t`Old PIN`, "pin", { autofocus: true }) : me.isSharing && wordsField(t`Your recovery words`);
  return { title: t`PIN`, back: link("more"), tab: "more", body: form(submit, old, newPinFields(), h("button", {}, t`Set PIN`)) };
}

/** A newcomer's code opens here, where the PIN is asked for, and goes on to the steward's pages. */
export async function admit(shown) {
  const atDesk = await isSteward();
  if (atDesk) location.replace(`/site/steward/${link("admit", shown)}`);
  const words = atDesk ? t`Opening the steward’s pages.` : t`This is a newcomer’s code. It is for the steward to scan, with the phone that is paired with the steward’s handset.`;
  return { title: t`A newcomer’s code`, back: link("home"), tab: "home", body: h("p.note", {}, words) };
}
