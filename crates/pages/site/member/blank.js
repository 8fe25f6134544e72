// A handset with no keys. A newcomer joins by codes. Anyone else enters their recovery words, and perhaps a backup.
// Moving a stolen account first needs a slip taken to the steward and a charter brought back.

import { get, post, save } from "../shared/api.js";
import { action, field, form, h, sentence, theirs } from "../shared/dom.js";
import { listOf, rich, t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { wordsField } from "../shared/words.js";
import { enter, newPinFields, withOnePin } from "./door.js";
import { joiningSteps } from "./joining.js";
import { languagePicker } from "./language.js";

const START_WAIT_MS = 200;

const step = h("div.stack");

function turnTo(heading, ...parts) {
  step.replaceChildren(h("h2", { tabindex: -1 }, heading), ...parts.filter(Boolean));
  step.firstChild.focus();
}

const choice = (label, onclick) => h("button.plain", { onclick }, label);
const back = () => choice(t`Start again`, welcome);

function chosen(name, file) {
  if (!file.size) throw new Error(`${name}: ${file.name ? t`that file is empty: choose another` : t`choose the file first`}`);
  return file;
}

const file = () => choice(t`The steward gave me a file`, () => askCharter());
const joining = joiningSteps({ turnTo, ways: { back, file }, finish: startAsNewcomer });

async function welcome() {
  const applied = await get("/v1/joining");
  turnTo(t`This handset is blank. What brings you to it?`,
    applied && h("button", { onclick: () => joining.resume(applied) }, rich`Go on joining as ${theirs(applied.name)}`),
    h(applied ? "button.plain" : "button", { onclick: joining.apply }, t`I want to join`),
    choice(t`I lost my handset`, () => askWords([])),
    choice(t`I already have recovery words`, () => askWords([])),
    choice(t`My handset was stolen`, moveAccount),
    choice(t`I am only borrowing it, to pay`, borrow),
    file(),
    languagePicker());
}

function borrow() {
  async function submit(typed) {
    const claim = withOnePin(typed);
    const { members } = await post("/v1/recovery/words", claim);
    if (!members.length) return askWords([]);
    await boot(new Blob(), "guest=true");
    await enter("/v1/unlock", { member: members.find((own) => own.has_pin).member, pin: claim.new_pin }, link("home"));
  }
  turnTo(t`Pay from a spare handset`,
    h("p", {}, t`Your own handset goes on working. Your words are your account, so type them only into a handset whose keeper you trust.`),
    form(submit, wordsField(t`Recovery words`), newPinFields(), h("button", {}, t`Continue`)), back());
}

function moveAccount() {
  const submit = async (typed) => askCharter((await post("/v1/recovery/move", typed)).slip);
  turnTo(t`Shut the thief out`,
    h("p", {}, t`First ask the steward to freeze your key. Then your recovery words make a slip, with which the steward moves your account to a new key.`),
    form(submit, wordsField(t`Recovery words`), h("button", {}, t`Make the slip`)), back());
}

function askCharter(slip) {
  async function submit({ charter }) {
    const [door, applied] = [await post("/v1/recovery/charter", chosen("charter", charter)), await get("/v1/joining")];
    if (applied?.admitted) joining.resume(applied);
    else carryOn(door);
  }
  const copy = slip && field(t`Your slip`, { class: "slip", rows: 5, readonly: true, onfocus: (event) => event.target.select() },
    t`The steward needs all of it. There is nothing secret in it.`);
  copy?.querySelector("textarea").append(slip);
  turnTo(slip ? t`Take this to the steward` : t`The steward’s file`, copy,
    slip && choice(t`Save the slip`, () => save("slip.txt", new Blob([slip]))),
    form(submit, field(t`Charter file`, { name: "charter", type: "file" }, t`It is called charter.bin.`), h("button", {}, t`Continue`)),
    back());
}

function askWords(members, leavers = []) {
  const missing = members.filter((own) => !own.has_pin).map((own) => own.member);
  const submit = async (typed) => carryOn(await post("/v1/recovery/words", withOnePin(typed)));
  turnTo(t`Put your account on this handset`,
    leavers.length && h("p.note", {}, rich`${theirs(listOf(leavers))} has left the exchange, so those words serve only to open a backup.`),
    missing.length && h("p.note", {}, rich`Thank you. Now ${theirs(listOf(missing))}, who shared the handset, can do the same, here or later under More.`),
    form(submit, wordsField(t`Recovery words`), newPinFields(), h("button", {}, t`Continue`)),
    members.length ? choice(t`Go on without them`, () => askBackup(members)) : back());
}

async function boot(backup, query) {
  await post(`/v1/recovery/finish?${query}`, backup);
  const isUp = () => get("/v1/household").then((household) => !household.blank, () => false);
  while (!(await isUp())) await new Promise((resolve) => setTimeout(resolve, START_WAIT_MS));
}

async function start(backup, first = false) {
  await boot(backup, `first=${first}`);
  history.replaceState(null, "", link("recovering"));
  location.reload();
}

/** A newcomer has no backup. Founding members may share a handset, and then the others enter their words. */
async function startAsNewcomer(door, pin) {
  if (door.members.length > 1) return carryOn(door);
  await boot(new Blob(), "first=true");
  await enter("/v1/unlock", { member: door.members[0].member, pin }, link("home"));
}

function askBackup(members) {
  turnTo(t`Do you have a backup?`,
    h("p", {}, rich`Welcome, ${theirs(listOf(members.filter((own) => own.has_pin).map((own) => own.member)))}. Your money does not depend on one. It brings back old texts, notes and receipts. Without one your standing orders, open bills and wardens are gone.`),
    form(({ backup }) => start(chosen("backup", backup)),
      field(t`Backup file`, { name: "backup", type: "file", accept: ".harrow" }, t`An old one is safe to use.`), h("button", {}, t`Restore it`)),
    action(t`Go on without a backup`, () => start(new Blob()), ".plain"),
    action(t`This is my first handset`, () => start(new Blob(), true), ".plain"),
    choice(t`Add someone else’s words`, () => askWords(members)));
}

const carryOn = ({ members, leavers }) => (members.length && members.every((own) => own.has_pin) ? askBackup : askWords)(members, leavers);

async function resume(household) {
  const applied = await get("/v1/joining");
  if (household.members.length) carryOn(household);
  else if (applied) joining.resume(applied);
  else await welcome();
}

/** `amendments` comes from the steward's code, when the phone's camera has opened it. */
export async function blank(household, { amendments }) {
  const refused = (error) => turnTo(t`That code did not work`, h("p.problem", {}, sentence(error)), choice(t`Go back`, () => resume(household)));
  await (amendments ? joining.takeWelcome(amendments).catch(refused) : resume(household));
  return { title: t`A new handset`, body: step };
}
