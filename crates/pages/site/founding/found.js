// The last step: the steward's own words, the founding, and what to do with the folders that it makes.

import { get, post } from "../shared/api.js";
import { action, h, sentence, theirs } from "../shared/dom.js";
import { go, link } from "../shared/shell.js";
import { teachWords } from "../shared/words.js";
import { headline, refusal } from "./check.js";
import { next, plan } from "./plan.js";

const code = (path) => h("code", {}, path);

async function foundWith(words) {
  await post("/v1/found", { words, start_unix_s: new Date().setHours(0, 0, 0, 0) / 1000 });
}

const founded = () => h("section.card", {},
  h("h2", {}, theirs(plan.proposal.terms.name), " is founded"),
  h("p", {}, "Each radio’s folder is in ", code(plan.founded), ". docs/founding.md says how to put them in place."),
  h("ol.steps", {},
    h("li", {}, "Move each folder in ", code("relays"), " to its relay. Keep no copy: five relays’ keys together can forge a payment."),
    h("li", {}, "Move ", code("steward-handset"), " to your own handset. Save a backup there: with your recovery words, it brings the desk back."),
    h("li", {}, "Copy ", code("blank-handset"), " to every other handset. Members then join by showing you a code.")));

async function rehearsing() {
  const isRunning = await get("/v1/rehearsal");
  return h("section.card", {}, h("h2", {}, "Rehearse it"),
    h("p", {}, "Runs the relays and some handsets on this computer, over simulated radio, so that you can admit members and pay. It needs no hardware, and is thrown away afterwards."),
    action(isRunning ? "Back to the rehearsal" : "Start a rehearsal", () => post("/v1/rehearsal").then(() => go("rehearsal"))));
}

function founding() {
  const { terms, members } = plan.proposal;
  const hasApplied = members.some(({ name, application }) => name === terms.steward && application);
  const step = h("div.stack", { role: "status" }, h("p.note", {}, "Checking the plan first. A large valley takes a few minutes."));
  const offer = (finding, label = "Found the exchange", look = ".plain") =>
    step.replaceChildren(finding, action(label, () => (hasApplied ? foundWith().then(() => location.reload()) : go("account")), look));
  get("/v1/review").then(
    ({ plan: { verdict } }) => offer(headline(verdict), ...(verdict.outlook === "overloaded" ? ["Found it, though it will not cope", ".danger"] : [])),
    (error) => offer(h("p.problem", {}, sentence(error))));
  return h("section.card", {}, h("h2", {}, "Found it for real"),
    h("p", {}, "Makes the keys, and a folder for each relay and handset. The villages, the wards and the currency cannot be changed afterwards."),
    step);
}

function lacking({ terms, members }) {
  if (!terms.name || !terms.currency) return [h("p.note.waiting", {}, "The exchange and its currency need names."), next("terms", "name them")];
  if (!members.some(({ name }) => name === terms.steward)) return [h("p.note.waiting", {}, "The exchange needs a steward."), next("members", "list yourself")];
  return plan.coverage.obstacles.length > 0 && refusal();
}

export async function found() {
  const unready = lacking(plan.proposal);
  return { title: "Found", body: [plan.founded && founded(), unready || [plan.can_rehearse && (await rehearsing()), !plan.founded && founding()]] };
}

export async function account() {
  const [made, step] = [await post("/v1/words"), h("div.stack")];
  const turnTo = (heading, ...parts) => step.replaceChildren(h("h2", {}, heading), ...parts);
  teachWords(made, turnTo, () => foundWith(made).then(() => go("found", {}, { replace: true })), "Found the exchange");
  const why = h("p.note", {}, "As steward you are a member too, ", theirs(plan.proposal.terms.steward), ". These words bring your account back if your handset is lost.");
  return { title: "Your own account", back: link("found"), tab: "found", body: [why, step] };
}
