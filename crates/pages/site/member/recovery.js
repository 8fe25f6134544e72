// "I lost my handset": what to do, the steps on the new one, and watching it catch up.

import { get, post } from "../shared/api.js";
import { action, badge, field, form, h, show, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { link } from "../shared/shell.js";
import { newPinFields, withOnePin, wordsField } from "./door.js";
import { me } from "./me.js";

const START_WAIT_MS = 200;

export const lost = () => ({
  title: "I lost my handset",
  back: link("more"),
  tab: "more",
  body: [
    h("p.note", {}, "Your balance is kept by the witnesses, and is not lost with a handset."),
    h("ol.steps", {},
      h("li", {}, h("strong", {}, "If it may have been stolen,"), " ask the steward to freeze your key now."),
      h("li", {}, h("strong", {}, "Get a blank handset"), " from the steward, and switch it on."),
      h("li", {}, h("strong", {}, "Type your recovery words"), " into it. Everyone who shared the old one does the same."),
      h("li", {}, h("strong", {}, "Wait a few minutes."), " It finds your balance, and ends any payment that was half done. Do not make that payment again until then.")),
  ],
});

function askWords({ members }, turnTo) {
  const missing = members.filter((own) => !own.has_pin).map((own) => own.member);
  const submit = async (typed) => turnTo(await post("/v1/recovery/words", withOnePin(typed)));
  return [
    h("h2", {}, "Step 1 of 3: recovery words"),
    members.length
      ? h("p.note", {}, "Thank you. Now ", theirs(missing.join(" and ")), ", who shared the handset, must do the same.")
      : h("p", {}, "This handset is blank. If you have lost yours, your recovery words put your account on this one."),
    form(submit, wordsField("Recovery words"), newPinFields(), h("button", {}, "Continue")),
  ];
}

function askBackup({ members }) {
  const submit = async ({ backup = new Blob() }) => {
    await post("/v1/recovery/finish", backup);
    const isUp = () => get("/v1/household").then((household) => !household.blank, () => false);
    while (!(await isUp())) await new Promise((resolve) => setTimeout(resolve, START_WAIT_MS));
    history.replaceState(null, "", link("recovering"));
    location.reload();
  };
  const restore = (chosen) => {
    if (!chosen.backup.size) throw new Error("backup: choose the file first");
    return submit(chosen);
  };
  return [
    h("h2", {}, "Step 2 of 3: a backup, if you have one"),
    h("p", {}, "Welcome back, ", theirs(members.map((own) => own.member).join(" and ")), ". Your money comes back either way. A backup brings your old texts, notes and receipts too."),
    form(restore, field("Backup file", { name: "backup", type: "file", accept: ".harrow" }, "An old one is safe to use."), h("button", {}, "Restore it")),
    action("Go on without a backup", submit, ".plain"),
  ];
}

export function blank(household) {
  const step = h("div.stack");
  const turnTo = (door) => {
    const isWhole = door.members.length && door.members.every((own) => own.has_pin);
    step.replaceChildren(...(isWhole ? askBackup(door) : askWords(door, turnTo)));
    step.querySelector("textarea, input").focus();
  };
  turnTo(household);
  return { title: "A new handset", body: step };
}

export function recovering() {
  const sign = h("div.stack", { role: "status" });
  const draw = ([isDone, balance]) => isDone
    ? [h("h2", {}, "Your account is back"),
        h("div.card", {}, h("span.soft", {}, "Balance"), h("p.figure", {}, money(balance))),
        h("p", {}, "No payment is half done any more. If one was, it has been paid or released, and this balance says which.")]
    : [h("h2", {}, "Step 3 of 3: catching up"),
        h("p", {}, "The handset is asking the witnesses for your balance, and ending any payment that was half done. It takes a few minutes, and goes on if you leave this page."),
        h("p", {}, badge("waiting", "Asking the witnesses"))];
  return {
    title: "A new handset",
    tab: "home",
    body: [sign, h("a.button.plain", { href: link("home") }, "Go to home")],
    refresh: () => show(sign, [me.account.checked && !me.account.pending, me.account.balance], draw),
  };
}
