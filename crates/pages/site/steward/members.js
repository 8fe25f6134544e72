// The members: finding one, admitting one, and what can be done to an account.

import { get, post, withQuery } from "../shared/api.js";
import { action, badge, choice, field, form, h, show, showEach, theirs } from "../shared/dom.js";
import { money, readMoney, when } from "../shared/format.js";
import { search } from "../shared/names.js";
import { plural } from "../shared/phrases.js";
import { importer, summaryOf } from "../shared/sheets.js";
import { link } from "../shared/shell.js";
import { SLIP, amend, amendmentRow, desk, heldNote, onceReady, radioWarning } from "./desk.js";

const LISTED_MAX = 50;
/** A limit of more than so many times the highest is queried once. */
const UNUSUAL_TIMES = 10;

async function previewSheet(file) {
  const send = (accept) => post(withQuery("/v1/steward/import", { accept }), file);
  const found = await send(false);
  const signed = `${plural(found.added + found.updated, "change")} signed. Each takes some minutes by radio. To be quicker, save today’s charter from the Log, and take it to the relays.`;
  return { summary: summaryOf(found, "admitted"), faults: found.faults, accept: (note) => onceReady(note).then(() => send(true)).then(() => signed) };
}

/** Gives a function that gives the members. They are fetched again only when the log has changed, since they may be thousands. */
function memberFollower({ withExpected = false } = {}) {
  const expected = async () => (await get("/v1/steward/expected")).map(({ name, home, balance }) => ({ member: name, village: home, opens_with: balance }));
  let log, all;
  return async () => {
    const latest = JSON.stringify(desk.amendments);
    if (latest !== log) all = [...await get("/v1/steward/members"), ...(withExpected ? await expected() : [])].sort((one, other) => one.member.localeCompare(other.member));
    log = latest;
    return all;
  };
}

export function members() {
  const [latest, list, count] = [memberFollower({ withExpected: true }), h("ul.rows", { "data-empty": "Nobody has that name." }), h("small")];
  const held = h("div");
  let all = [];
  const row = ({ member, village, limit, frozen, in_force, left, leaving, opens_with }) =>
    h("li", {}, h("a.row", { href: opens_with == null ? link("member", { name: member }) : link("admit") },
      h("div.grow", {}, h("strong", {}, theirs(member)), h("small", {}, theirs(village), opens_with ? ` · opens with ${money(opens_with)}` : "")),
      h("div.end", {}, opens_with != null ? badge("quiet", "Yet to join") : left ? badge("quiet", "Left") : leaving ? badge("waiting", "Leaving")
        : !in_force ? badge("waiting", "Not yet in force") : frozen ? badge("bad", "Frozen") : h("span", {}, `Limit ${money(limit)}`))));
  function find() {
    const found = search(all, finder.querySelector("input").value, ({ member }) => member);
    showEach(list, found.slice(0, LISTED_MAX), row);
    const awaited = found.filter(({ opens_with }) => opens_with != null).length;
    count.textContent = found.length > LISTED_MAX ? `The first ${LISTED_MAX} of ${found.length}. Type more to narrow it.`
      : plural(found.length - awaited, "member") + (awaited ? `, and ${awaited} yet to join` : "");
  }
  async function refresh() {
    all = await latest();
    showEach(held, desk.held, heldNote);
    find();
  }
  const finder = field("Find a member", { type: "search", oninput: find });
  const importing = importer("Admit many, or change their limits, from a spreadsheet", "Columns: name and limit, and for newcomers village and application.", previewSheet);
  return { title: "Members", refresh, body: [held, h("a.button", { href: link("admit") }, "Admit a member"), importing, finder, list, count, h("a", { href: link("room") }, "Make room for more members")] };
}

function aboutFreezing(freeze) {
  const [heading, text] = !freeze ? ["Handset stolen?", "Freezing stops the account from paying. It can still be paid, and you can undo it."]
    : freeze.in_force ? ["This account is frozen", "It can be paid, and cannot pay. Move it to a new key, or thaw it if the handset has turned up."]
    : ["The freeze is not yet in force", `The account may still pay. ${freeze.waiting}`];
  return [h("h2", {}, heading), h("p", {}, text), radioWarning()];
}

function limiting({ member, limit }, all) {
  const highest = all.reduce((most, other) => Math.max(most, other.limit), 0);
  let queried;
  function setLimit(typed) {
    const wanted = readMoney(typed.limit, "limit");
    if (wanted === queried || wanted <= UNUSUAL_TIMES * highest) return amend("limit", { member, limit: wanted });
    queried = wanted;
    throw new Error(`limit: ${money(wanted)} is far above any limit so far: if you mean it, press “Set limit” again`);
  }
  return form(setLimit,
    field("Credit limit", { name: "limit", inputmode: "decimal", value: money(limit) }, "A lower limit stops new spending beyond it. It takes nothing back."),
    h("button", {}, "Set limit"));
}

/** For a member who was admitted under the wrong name, or with someone else's balance. */
function aboutOpening({ member, opening }, all, expected) {
  const card = (...children) => h("details.card", {}, h("summary", {}, "Opening balance"), children);
  if (opening) {
    return card(h("p", {}, `They have the ${money(opening.balance)} that the founding’s list gave to `, theirs(opening.listed), "."),
      action("It is not theirs: take it back", () => amend("opening", { listed: opening.listed, member: null }), ".plain"));
  }
  const misplaced = all.filter((other) => other.opening && other.opening.listed !== other.member);
  const options = [
    ...expected.filter(({ balance }) => balance).map(({ name, balance }) => [name, `${name}: ${money(balance)}`]),
    ...misplaced.map(({ member, opening: { listed, balance } }) => [listed, `${listed}: ${money(balance)}, now with ${member}`]),
  ];
  return options.length > 0 && card(form(({ listed }) => amend("opening", { listed, member }),
    choice("On the founding’s list they are", "listed", [["", "Pick one"], ...options]),
    h("button.plain", {}, "Give them this balance")));
}

/** The desk knows balances only from its audits. */
function aboutBalance(audit, member) {
  if (!audit?.finished || !audit.complete) return h("p.note", {}, "Their balance shows here after a complete ", h("a", { href: link("audit") }, "audit"), ".");
  return h("p.card", {}, h("span.spread", {}, h("strong", {}, "Balance"), h("span.sum", {}, money(audit.balances[member] ?? 0))),
    h("small", {}, `At the audit of ${when(audit.as_of_s, desk.clock)}.`));
}

export async function member({ name }) {
  const [latest, expected, audit] = [memberFollower(), await get("/v1/steward/expected"), await get("/v1/steward/audit")];
  const [body, awaited, limit, freezing, opening] = [h("div.stack"), h("div.stack"), h("div.card"), h("div.card"), h("div")];
  const others = h("div.card", {},
    form((typed) => amend("rename", { member: name, name: typed.name.trim() }),
      field("Name", { name: "name", value: name }, "The old name still reaches them, and is never given to another."),
      h("button.plain", {}, "Correct the name")),
    h("a", { href: link("lodge", { household: name }) }, "Admit someone to this household"),
    h("a", { href: link("relocate", { name }) }, "They have moved house"),
    h("a", { href: link("leave", { name }) }, "Leaving the exchange"));
  const gone = h("p.note", {}, "They have left the exchange. ", h("a", { href: link("leave", { name }) }, "Let them come back"));
  async function refresh() {
    const [all, { member: today }] = [await latest(), await get("/v1/member", { name })];
    const found = all.find(({ member }) => member === today);
    if (!found) return;
    const { frozen, left, leaving } = found;
    const own = desk.amendments.filter((entry) => entry.name === today);
    show(awaited, own.filter((entry) => !entry.in_force && entry.kind !== "freeze"), (entries) =>
      entries.length > 0 && [h("h2", {}, "Not yet in force"), h("ul.rows", {}, entries.map(amendmentRow))]);
    show(limit, found.limit, () => limiting(found, all));
    show(freezing, [frozen && own.findLast(({ kind }) => kind === "freeze"), desk.radio_answering, desk.held.filter(({ member }) => member === today)], ([freeze, , held]) => [
      ...held.map(heldNote),
      h("div", {}, aboutFreezing(freeze)),
      action(frozen ? "Thaw" : "Freeze", () => amend("freeze", { member: name, frozen: !frozen }), frozen ? ".plain" : ".danger"),
      !frozen && held.length > 0 && action("Thaw", () => amend("freeze", { member: name, frozen: false }), ".plain"),
      h("a", { href: link("move", { name }) }, "Move an account to a new key"),
    ]);
    show(opening, [found.opening], () => own.some(({ kind }) => kind === "admit" || kind === "join") && aboutOpening(found, all, expected));
    show(body, [left, !leaving], () => (left ? gone : [leaving && h("p.note.waiting", {}, "They are leaving."), aboutBalance(audit, today), awaited, limit, freezing, opening, others]));
  }
  return { title: theirs(name), back: link("members"), tab: "members", body, refresh };
}

/** With a `name`, it moves no other account. It says whose the proof is before anything is signed. */
export function move({ name }) {
  const asking = h("div.stack", { role: "status" });
  async function check({ proof }) {
    asking.replaceChildren();
    const { member } = await post("/v1/steward/mover", { proof, member: name });
    asking.replaceChildren(
      h("p.note", {}, "This moves the account of ", h("strong", {}, theirs(member)), " to a new key. Their present handset will stop working."),
      action(h("span", {}, "Move the account of ", theirs(member)), () => amend("move", { proof, member }), ".danger"));
    asking.scrollIntoView({ block: "nearest" });
  }
  const checking = form(check,
    field("Proof", { name: "proof", ...SLIP, autofocus: true, oninput: () => asking.replaceChildren() }, "It begins with “move:”."),
    h("button.plain", {}, "Continue"));
  return {
    title: "Move to a new key",
    back: name ? link("member", { name }) : link("members"),
    tab: "members",
    body: [h("p", {}, "The member makes the proof from their own recovery words, so neither you nor a thief can move an account. The move ends any freeze."), checking, asking],
  };
}
