// The audit: gathered over the radio, and added up from certificates alone.

import { download, get, post } from "../shared/api.js";
import { action, badge, field, form, h, show, showEach, theirs } from "../shared/dom.js";
import { money, when } from "../shared/format.js";
import { saveJournal } from "../shared/journal.js";
import { plural } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { desk } from "./desk.js";

const VERDICTS = {
  waiting: () => badge("quiet", "To be asked"),
  silent: () => badge("waiting", "No answer"),
  agrees: () => badge("good", "Agrees"),
  behind: () => badge("waiting", "Catching up"),
  disagrees: () => badge("bad", "Disagrees"),
};

function headline({ finished, complete, in_order, payments, sum, as_of_s }) {
  if (!finished) return h("p.note.waiting", {}, `Gathering certificates: ${plural(payments, "payment")} so far. This uses only spare airtime.`);
  if (!complete) return h("p.note.waiting", {}, h("strong", {}, "The audit is incomplete. "),
    "Five witnesses of each ward must agree, so the balances below may be wrong. Audit again once the relays are back.");
  const figures = `As of ${when(as_of_s, desk.clock)}, ${plural(payments, "payment")} ${payments === 1 ? "was" : "were"} verified, and the balances sum to ${money(sum)}.`;
  return in_order ? h("p.note.good", {}, h("strong", {}, "The books are in order. "), figures,
    " No payment number has two certificates or none, no limit is passed, and five witnesses of each ward agree.")
    : h("p.note.bad", {}, h("strong", {}, "Something needs a look. "), figures,
      " docs/steward.md says what each check means.");
}

const witnessRow = ({ ward, relay, verdict, claims, proven }) =>
  h("li", {}, h("div.row", {},
    h("div.grow", {}, h("strong", {}, theirs(relay)),
      h("small.wraps", {}, `Ward ${ward}`, verdict === "disagrees" && `. It says that it holds ${plural(claims, "settled order")}, and ${proven} were proven.`)),
    h("div.end", {}, VERDICTS[verdict]())));

const balances = (all) =>
  h("div.card", {}, h("table", {},
    h("thead", {}, h("tr", {}, h("th", {}, "Member"), h("th.sum", {}, desk.currency))),
    h("tbody", {}, Object.entries(all).map(([name, sum]) => h("tr", {}, h("td", {}, theirs(name)), h("td.sum", {}, money(sum)))))));

function result(audit) {
  const begin = action(audit ? "Audit again" : "Begin an audit", () => post("/v1/steward/audit"), audit ? ".plain" : "");
  if (!audit) return [h("p", {}, "An audit fetches every certificate from the witnesses, checks it, and compares their books. The desk also begins one by itself, every three days."), begin];
  return [
    headline(audit),
    audit.findings.map((finding) => h("p.note.bad", {}, theirs(finding))),
    audit.finished && h("div.pair", {}, action("Save for hledger", () => saveJournal("harrow.journal")), begin),
    h("h2", {}, "Witnesses"),
    h("ul.rows", {}, audit.witnesses.map(witnessRow)),
    audit.finished && [h("h2", {}, "Balances"), balances(audit.balances)],
  ];
}

const keptRow = ({ number, as_of_s, payments, complete, in_order }) =>
  h("li", {}, h("div.row", {},
    h("div.grow", {}, h("strong", {}, when(as_of_s, desk.clock)),
      h("small.wraps", {}, `${plural(payments, "payment")} · ${in_order ? "in order" : complete ? "needs a look" : "incomplete"}`)),
    h("div.end", {}, action("Save", () => saveJournal(`harrow-${number}.journal`, { number }), ".plain"))));

export function audit() {
  const [latest, kept] = [h("div.stack"), h("ul.rows", { "aria-label": "Kept audits", "data-empty": "None has finished yet." })];
  let listedFor;
  async function refresh() {
    const last = await get("/v1/steward/audit");
    show(latest, last, result);
    // The list is read from the disk, so it is fetched only when it can have changed.
    const stage = `${last?.as_of_s} ${last?.finished}`;
    if (stage !== listedFor) showEach(kept, (await get("/v1/steward/audits")).toReversed(), keptRow);
    listedFor = stage;
  }
  const sheet = action("Save the members as a sheet", () => download("members.csv", "/v1/steward/members.csv"), ".plain");
  const added = h("p", { role: "status" });
  async function inherit({ from, file }) {
    added.textContent = "";
    await post(`/v1/steward/records?${new URLSearchParams({ from: from.trim() })}`, file);
    added.textContent = "The records have been added.";
    listedFor = undefined;
  }
  const records = form(inherit,
    field("Former steward’s name", { name: "from" }),
    field("Their records", { name: "file", type: "file" }, "They save this file under More, once they have handed over."),
    added, h("button.plain", {}, "Add the records"));
  const dated = form((days) => saveJournal(`harrow-${days.first_day || "start"}-to-${days.last_day || "now"}.journal`, days),
    field("First day", { name: "first_day", type: "date" }),
    field("Last day", { name: "last_day", type: "date" }, "Files of dates that do not overlap add up in hledger."),
    h("button.plain", {}, "Save these dates"));
  return { title: "Audit", body: [h("div.pair", {}, h("a.button", { href: link("report") }, "The month’s report"), h("a.button", { href: link("dues") }, "Dues")), sheet, latest, h("h2", {}, "The books of some dates"), dated, h("h2", {}, "Kept audits"), kept, h("h2", {}, "After a handover"), records], refresh };
}
