// A handset with no keys. Every way through ends alike: recovery words, perhaps a backup, and a start.
// Joining, and moving a stolen account, first need a slip taken to the steward and a charter brought back.

import { get, post, save } from "../shared/api.js";
import { action, field, form, h, theirs } from "../shared/dom.js";
import { link } from "../shared/shell.js";
import { newPinFields, withOnePin, wordsField } from "./door.js";

const START_WAIT_MS = 200;

const step = h("div.stack");

function turnTo(heading, ...parts) {
  step.replaceChildren(h("h2", { tabindex: -1 }, heading), ...parts.filter(Boolean));
  step.firstChild.focus();
}

const choice = (label, onclick) => h("button.plain", { onclick }, label);
const back = () => choice("Start again", welcome);

function chosen(name, file) {
  if (!file.size) throw new Error(`${name}: choose the file first`);
  return file;
}

function welcome() {
  turnTo("This handset is blank. What brings you to it?",
    choice("I lost my handset", () => askWords([])),
    choice("My handset was stolen", moveAccount),
    choice("I want to join", apply),
    choice("The steward gave me a file", () => askCharter()));
}

function apply() {
  turnTo("Joining",
    h("p", {}, "The handset will make 24 secret words for you, and a slip for the steward. Have pen and paper ready."),
    action("Make my words", async () => showWords(await post("/v1/recovery/application"))), back());
}

function showWords(made) {
  turnTo("Write these words on paper",
    h("p", {}, "They are your account. They are kept nowhere else, and nobody should see them, not even the steward."),
    h("ol.card.words", { "aria-label": "Your recovery words" }, made.words.split(" ").map((word) => h("li", {}, word))),
    h("button", { onclick: () => checkWords(made) }, "I have written them down"));
}

/** A slip of the pen that came to light after admission would leave an account that nobody could open. */
function checkWords(made) {
  const submit = ({ words }) => {
    const typed = words.toLowerCase().match(/\p{L}+/gu) ?? [];
    const wrong = made.words.split(" ").findIndex((word, place) => typed[place] !== word);
    if (wrong >= 0) throw new Error(`words: word ${wrong + 1} is not right: check your paper`);
    askCharter(made.slip);
  };
  turnTo("Now type them from your paper",
    form(submit, wordsField("Recovery words"), h("button", {}, "Check")), choice("Show them again", () => showWords(made)));
}

function moveAccount() {
  const submit = async (typed) => askCharter((await post("/v1/recovery/move", typed)).slip);
  turnTo("Shut the thief out",
    h("p", {}, "First ask the steward to freeze your key. Then your recovery words make a slip, with which the steward moves your account to a new key."),
    form(submit, wordsField("Recovery words"), h("button", {}, "Make the slip")), back());
}

function askCharter(slip) {
  const submit = async ({ charter }) => carryOn(await post("/v1/recovery/charter", chosen("charter", charter)));
  const copy = slip && field("Your slip", { class: "slip", rows: 5, readonly: true, onfocus: (event) => event.target.select() },
    "The steward needs all of it. There is nothing secret in it.");
  copy?.querySelector("textarea").append(slip);
  turnTo(slip ? "Take this to the steward" : "The steward’s file", copy,
    slip && choice("Save the slip", () => save("slip.txt", new Blob([slip]))),
    form(submit, field("Charter file", { name: "charter", type: "file" }, "The steward gives you it in return for your slip."), h("button", {}, "Continue")),
    back());
}

function askWords(members) {
  const missing = members.filter((own) => !own.has_pin).map((own) => own.member);
  const submit = async (typed) => carryOn(await post("/v1/recovery/words", withOnePin(typed)));
  turnTo("Put your account on this handset",
    members.length && h("p.note", {}, "Thank you. Now ", theirs(missing.join(" and ")), ", who shared the handset, must do the same."),
    form(submit, wordsField("Recovery words"), newPinFields(), h("button", {}, "Continue")),
    !members.length && back());
}

async function start(backup) {
  await post("/v1/recovery/finish", backup);
  const isUp = () => get("/v1/household").then((household) => !household.blank, () => false);
  while (!(await isUp())) await new Promise((resolve) => setTimeout(resolve, START_WAIT_MS));
  history.replaceState(null, "", link("recovering"));
  location.reload();
}

function askBackup(members) {
  turnTo("Do you have a backup?",
    h("p", {}, "Welcome, ", theirs(members.map((own) => own.member).join(" and ")), ". Your money does not depend on one. It brings back old texts, notes and receipts."),
    form(({ backup }) => start(chosen("backup", backup)),
      field("Backup file", { name: "backup", type: "file", accept: ".harrow" }, "An old one is safe to use."), h("button", {}, "Restore it")),
    action("Go on without a backup", () => start(new Blob()), ".plain"));
}

const carryOn = ({ members }) => (members.length && members.every((own) => own.has_pin) ? askBackup : askWords)(members);

export function blank(household) {
  if (household.members.length) carryOn(household);
  else welcome();
  return { title: "A new handset", body: step };
}
