// Who is expected to join, and which of them is the steward.

import { post, withQuery } from "../shared/api.js";
import { action, announce, badge, choice, field, form, h, show, showEach, theirs } from "../shared/dom.js";
import { withDraft } from "../shared/drafts.js";
import { money, readMoney } from "../shared/format.js";
import { search } from "../shared/names.js";
import { plural } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { importer, previewForm, summaryOf } from "../shared/sheets.js";
import { change, foundedNote, next, ofKind, plan } from "./plan.js";

const LISTED_MAX = 50;

const fields = ({ name, village, limit = 0, balance = 0 } = {}) => [
  field("Name", { name: "name", value: name }),
  choice("Village", "village", ofKind("village").map(({ name }) => [name, name]), village),
  field("Credit limit", { name: "limit", inputmode: "decimal", value: money(limit) },
    "How far below zero they may go. With a limit of 0 they can spend only what they have."),
  field("Opening balance", { name: "balance", value: money(balance) }, "From your earlier books, if you have any. Write a debt with a minus sign."),
];

const readBalance = (typed) => (/^\s*[-−]/.test(typed) ? -1 : 1) * readMoney(typed.replace(/^\s*[-−]/, ""), "balance") || 0;

const read = (typed) => ({ name: typed.name.trim(), village: typed.village, limit: readMoney(typed.limit, "limit"), balance: readBalance(typed.balance) });

async function previewAt(path, body, update) {
  const send = (accept) => post(withQuery(path, { update, accept }), body);
  const found = await send(false);
  const accept = () => send(true).then(wake).then(() => `${plural(found.added + found.updated, "member")} imported.`);
  return { summary: summaryOf(found, "added"), faults: found.faults, accept };
}

const previewMembers = (file, { update }) => previewAt("/v1/import/members", file, update);

function fromKomunitin() {
  async function text(name, file) {
    if (!file.size) throw new Error(`${name}: choose Komunitin’s ${name}.csv`);
    const bytes = await file.arrayBuffer();
    try {
      return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
    } catch {
      throw new Error(`${name}: ${file.name} is not as Komunitin wrote it: export it again`);
    }
  }
  const preview = async ({ members, accounts, home }) =>
    previewAt("/v1/import/komunitin", { members: await text("members", members), accounts: await text("accounts", accounts), village: home || null }, true);
  return h("details", {}, h("summary", {}, "Move in from Komunitin"), previewForm(preview,
    field("Its members.csv", { name: "members", type: "file", accept: ".csv" }),
    field("Its accounts.csv", { name: "accounts", type: "file", accept: ".csv" }, "Anyone who is listed already takes Komunitin’s limit and balance."),
    choice("If their locality is not on the map", "home", [["", "Stop, and say who"], ...ofKind("village").map(({ name }) => [name, `Put them in ${name}`])])));
}

const hasSteward = ({ members, terms }) => members.some(({ name }) => name === terms.steward);

const row = ({ name, village, limit, balance, isSteward }) =>
  h("li", {}, h("a.row", { href: link("member", { name }) },
    h("div.grow", {}, h("strong", {}, theirs(name)), h("small.wraps", {}, theirs(village), ` · limit ${money(limit)}`, balance !== 0 && ` · balance ${money(balance)}`)),
    isSteward && badge("quiet", "Steward")));

export function members() {
  if (!ofKind("village").length) return { title: "Members", body: [h("p.note", {}, "Members live in villages. Put one on the map first."), next("map", "the map")] };
  const [heading, list, count] = [h("h2"), h("ul.rows", { "data-empty": "Nobody is listed." }), h("small")];
  const finder = field("Find a member", { type: "search", oninput: () => refresh() });
  async function add(typed, element) {
    await change((proposal) => {
      if (!hasSteward(proposal)) proposal.terms.steward = read(typed).name;
      proposal.members.push(read(typed));
    });
    announce(`${typed.name} is listed.`);
    // The next member is likely to have the same village and limit, and never the same name or balance.
    const { name, village, limit } = element.elements;
    const typedSince = name.value === typed.name ? "" : name.value;
    element.reset();
    [name.value, village.value, limit.value] = [typedSince, typed.village, typed.limit];
    name.focus();
  }
  function refresh() {
    const { members, terms } = plan.proposal;
    const found = search(members, finder.querySelector("input").value, ({ name }) => name);
    const first = members.length ? "Add yourself, the steward, or pick yourself below" : "First add yourself, the steward";
    show(heading, hasSteward(plan.proposal) ? "Add a member" : first, (words) => words);
    showEach(list, found.slice(0, LISTED_MAX).map((member) => ({ ...member, isSteward: member.name === terms.steward })), row);
    finder.hidden = members.length <= LISTED_MAX;
    count.textContent = `${plural(members.length, "member")} listed. Only the steward has to be. Listing the others sizes the wards for them, and each still joins later by showing you a code.`;
  }
  const adding = h("div.card", {}, heading, withDraft("new member", form(add, fields(), h("button", {}, "Add"))));
  const importing = importer("Import members from a spreadsheet", "Columns: name, village, limit and balance. They are added to the list.", previewMembers,
    choice("If someone is listed already", "update", [["false", "Stop, as they may be two people"], ["true", "Update those who are listed"]]));
  const moving = fromKomunitin();
  return { title: "Members", refresh, body: [foundedNote(), adding, importing, moving, finder, list, count, next("check", "check the plan")] };
}

export function member({ name }) {
  const listed = plan.proposal.members.find((one) => one.name === name);
  if (!listed) throw new Error("nobody of that name is listed: go back and pick one");
  const finish = (edit) => change(edit).then(() => go("members"));
  const save = (typed) => finish(({ members, terms }) => {
    Object.assign(members.find((one) => one.name === name), read(typed));
    if (terms.steward === name) terms.steward = typed.name.trim();
  });
  return {
    title: theirs(name),
    back: link("members"),
    tab: "members",
    body: [
      form(save, fields(listed), h("button", {}, "Save")),
      plan.proposal.terms.steward !== name && action("Make them the steward", () => finish(({ terms }) => (terms.steward = name)), ".plain"),
      action("Remove", () => finish((proposal) => (proposal.members = proposal.members.filter((one) => one.name !== name))), ".danger"),
    ],
  };
}
