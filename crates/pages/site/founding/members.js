// Who is expected to join, and which of them is the steward.

import { action, announce, badge, choice, field, form, h, show, showEach, theirs } from "../shared/dom.js";
import { money, plural, readMoney } from "../shared/format.js";
import { go, link } from "../shared/shell.js";
import { change, foundedNote, importer, next, ofKind, plan } from "./plan.js";

const LISTED_MAX = 50;

const fields = ({ name, village, limit = 0 } = {}) => [
  field("Name", { name: "name", value: name }),
  choice("Village", "village", ofKind("village").map(({ name }) => [name, name]), village),
  field("Credit limit", { name: "limit", inputmode: "decimal", value: money(limit) },
    "How far below zero they may go. Everyone starts at zero, so with a limit of 0 they must be paid before they can pay."),
];

const read = (typed) => ({ name: typed.name.trim(), village: typed.village, limit: readMoney(typed.limit, "limit") });

/** Until someone is chosen, the steward is the first in the list. */
const changeList = (edit) => change((proposal) => {
  edit(proposal);
  if (!proposal.members.some(({ name }) => name === proposal.terms.steward)) proposal.terms.steward = proposal.members[0]?.name ?? "";
});

/** A spreadsheet is seldom careful of capitals, so the plan's own spelling is kept. */
const merge = (rows) => changeList(({ members }) => {
  const byName = (all) => new Map(all.map((one) => [one.name.toLowerCase(), one]));
  const [known, villages] = [byName(members), byName(ofKind("village"))];
  for (const row of rows) {
    const [listed, village] = [known.get(row.name.toLowerCase()), villages.get(row.village.toLowerCase())?.name ?? row.village];
    if (listed) Object.assign(listed, row, { name: listed.name, village });
    else members.push({ ...row, village });
  }
}).then(() => `${plural(rows.length, "member")} imported.`);

const row = ({ name, village, limit, isSteward }) =>
  h("li", {}, h("a.row", { href: link("member", { name }) },
    h("div.grow", {}, h("strong", {}, theirs(name)), h("small", {}, theirs(village), ` · limit ${money(limit)}`)),
    isSteward && badge("quiet", "Steward")));

export function members() {
  if (!ofKind("village").length) return { title: "Members", body: [h("p.note", {}, "Members live in villages. Put one on the map first."), next("map", "the map")] };
  const [heading, list, count] = [h("h2"), h("ul.rows", { "data-empty": "Nobody is listed." }), h("small")];
  const search = field("Find a member", { type: "search", oninput: () => refresh() });
  async function add(typed, element) {
    await changeList(({ members }) => members.push(read(typed)));
    announce(`${typed.name} is listed.`);
    element.elements.name.value = "";
    element.elements.name.focus();
  }
  function refresh() {
    const [{ members, terms }, wanted] = [plan.proposal, search.querySelector("input").value.trim().toLowerCase()];
    const found = members.filter(({ name }) => name.toLowerCase().includes(wanted));
    show(heading, members.length > 0, (hasSteward) => (hasSteward ? "Add a member" : "First add yourself, the steward"));
    showEach(list, found.slice(0, LISTED_MAX).map((member) => ({ ...member, isSteward: member.name === terms.steward })), row);
    search.hidden = members.length <= LISTED_MAX;
    count.textContent = `${plural(members.length, "member")} listed. Only the steward has to be. Listing the others sizes the wards for them, and each still joins later by showing you a code.`;
  }
  const adding = h("div.card", {}, heading, form(add, fields(), h("button", {}, "Add")));
  const importing = importer("members", "Columns: name, village and limit. They are added to the list.", merge);
  return { title: "Members", refresh, body: [foundedNote(), adding, importing, search, list, count, next("check", "check the plan")] };
}

export function member({ name }) {
  const listed = plan.proposal.members.find((one) => one.name === name);
  if (!listed) throw new Error("nobody of that name is listed: go back and pick one");
  const finish = (edit) => changeList(edit).then(() => go("members"));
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
