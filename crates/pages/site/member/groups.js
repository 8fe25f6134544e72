// @ts-check
// The village's talk, and conversations among a few chosen members. Each says at its head what it promises.

import { freshId, get, post } from "../shared/api.js";
import { withCounter } from "../shared/counter.js";
import { action, field, form, h, icon, show, showEach, theirs } from "../shared/dom.js";
import { listOf, rich, t } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { SEND } from "./composer.js";
import { me, personRow, time } from "./me.js";
import { LINE_BYTES_MAX, isSteward, takeDown, undated } from "./offers.js";
import { picker } from "./picker.js";
import { fetchInbox, groupKey, showUnread, unreadIn } from "./texts.js";
import { startOfFirstTry } from "./tries.js";
import { markUnsent, sendButton } from "./unsent.js";

/**
 * @typedef {{ id: number, recipient: string, body: string, delivered: boolean, overtaken: boolean, held: boolean }} Copy
 * @typedef {{ sender: string, body: string, at_s: number, number: number | null, copies: Copy[] }} Text
 * @typedef {{ id: number, name: string, members: string[], texts: Text[] }} Group
 */

const TEXTS_SHOWN = 200;
const TEXT_BYTES_MAX = 900;
const OTHERS_MAX = 7;
const FRAME = { back: link("groups"), tab: "texts" };

/** @param {string[]} names */
const named = (names) => listOf(names.map((name) => `\u2068${name || t`A new member`}\u2069`));

export function groups() {
  const rows = h("ul.rows");
  const row = (/** @type {Group & { unread: number }} */ { id, name, members, unread }) => id
    ? personRow(link("group", { id }), name, named(members), unread > 0 && h("span.count", {}, t`${unread} new`))
    : personRow(link("village"), name, t`Your village`);
  return {
    title: t`Groups`,
    back: link("texts"),
    tab: "texts",
    body: [rows, h("a.button", { href: link("gather") }, t`Start a group`)],
    async refresh() {
      /** @type {[{ village: string }, Group[]]} */
      const [{ village }, all] = await Promise.all([get("/v1/village", { last: 0 }), get("/v1/groups", { last: 0 })]);
      showEach(rows, [{ name: village }, ...all.reverse().map((it) => ({ ...it, unread: unreadIn(groupKey(it.id)) }))], row);
    },
  };
}

/**
 * @param {string} sender
 * @param {string} body
 * @param {...*} below
 */
const bubble = (sender, body, ...below) =>
  h(`div.bubble.${sender === me.name ? "mine" : "yours"}`, {},
    sender === me.name ? h("span.unseen", {}, t`You:`) : h("strong", {}, theirs(sender)), h("p", { dir: "auto" }, body), below);

/**
 * What was typed stays in the box until the handset has it.
 * @param {number} bytesMax
 * @param {(body: string) => Promise<unknown>} send
 */
function box(bytesMax, send) {
  const input = h("input", { name: "body", "aria-label": t`Message`, placeholder: t`Message`, autocomplete: "off", dir: "auto", autofocus: true });
  /** @param {{ body: string }} typed */
  async function submit({ body }) {
    if (!body.trim()) return;
    await send(body);
    if (input.value.startsWith(body)) input.value = input.value.slice(body.length);
    wake();
  }
  return withCounter(bytesMax, form(submit, h("div.composer", {}, input, h("button", { "aria-label": t`Send` }, icon(SEND)))));
}

const talkLog = () => h("div.log", { role: "log", "aria-label": t`Conversation`, tabindex: 0 });

export async function village() {
  const [atDesk, { village: name }] = await Promise.all([isSteward(), get("/v1/village", { last: 0 })]);
  const [log, warning] = [talkLog(), h("div")];
  const promise = h("p.note", {}, t`Neighbours’ handsets pass these lines on for a week. They are not private. Nobody confirms them, and some may miss one, so send a text for what must arrive.`);
  const line = (/** @type {import("./offers.js").Line} */ it) => bubble(it.author, it.body, h("small", {}, time(it.posted_s)), takeDown(it, atDesk));
  return {
    title: theirs(name),
    ...FRAME,
    body: [h("div.scroller", {}, log, warning, promise), box(LINE_BYTES_MAX, (body) => post("/v1/village", { body }))],
    async refresh() {
      const { lines, dated } = await get("/v1/village", { last: TEXTS_SHOWN });
      showEach(log, lines.filter((/** @type {{ author: string }} */ { author }) => !me.muted.includes(author)), line);
      show(warning, dated, () => !dated && undated());
    },
  };
}

/**
 * Until it is answered, the same words go again under the same id.
 * @param {{ name: string, members: string[], body: string }} text
 * @returns {Promise<number>} The group's id.
 */
async function sendToGroup(text) {
  const [words, tried] = [JSON.stringify(text), JSON.parse(sessionStorage.groupTry ?? "{}")];
  const id = tried.words === words ? tried.id : freshId();
  sessionStorage.groupTry = JSON.stringify({ id, words });
  const sent = post("/v1/groups", { ...text, id, start: await startOfFirstTry("group tries", id) });
  // Whoever has been told that the handset cannot tell makes a new text by another tap.
  await sent.catch((refusal) => refusal.status || Promise.reject(refusal));
  delete sessionStorage.groupTry;
  return sent;
}

/** @param {Copy[]} copies */
function progress(copies) {
  const lacking = copies.filter(({ delivered }) => !delivered).map(({ recipient }) => recipient);
  return lacking.length ? h("span.undelivered", {}, t`Not yet delivered to ${named(lacking)}`) : h("span.delivered", {}, t`Delivered to all`);
}

/** @param {Copy} copy */
const stuck = (copy) => (copy.held || copy.overtaken) &&
  [h("small", {}, rich`The copy for ${theirs(copy.recipient)} has not gone.`), sendButton({ ...copy, name: copy.recipient }, me.account.stood_down)];

/** @param {Text} text */
const groupText = ({ sender, body, at_s, copies }) =>
  bubble(sender, body, h("small", {}, time(at_s), copies.length > 0 && [" · ", progress(copies)]), copies.map(stuck));

/** @param {{ id?: string }} values */
export async function group({ id = "0" }) {
  /** @type {(last?: number) => Promise<Group | undefined>} */
  const fetchGroup = async (last) => (await get("/v1/groups", { id, last }))[0];
  const found = await fetchGroup(0);
  if (!found) return groups();
  const [{ name, members }, log] = [found, talkLog()];
  async function remove() {
    const texts = (await fetchGroup())?.texts ?? [];
    await post("/v1/texts/move", { to: "deleted", received: texts.flatMap(({ number }) => number ?? []), sent: texts.flatMap(({ copies }) => copies.map((it) => it.id)) });
    await fetchInbox();
    go("groups", {}, { replace: true });
  }
  const promise = h("div.note", {}, t`With ${named(members)}. Each gets a text of their own, so some may read it hours before others, or see an answer before its question.`,
    h("details", {}, h("summary", {}, t`Delete`), action(t`Delete this conversation from this handset`, remove, ".danger.small")));
  return {
    title: theirs(name),
    ...FRAME,
    body: [h("div.scroller", {}, log, promise), box(TEXT_BYTES_MAX, (body) => sendToGroup({ name, members, body }))],
    async refresh() {
      const texts = (await fetchGroup(TEXTS_SHOWN))?.texts ?? [];
      markUnsent(/** @type {*} */ (texts.flatMap(({ copies }) => copies)));
      showEach(log, texts.filter(({ sender }) => !me.muted.includes(sender)), groupText);
      showUnread(groupKey(id));
    },
  };
}

export async function gather() {
  const members = await picker(t`Who else is in it?`, OTHERS_MAX, []);
  const submit = async (/** @type {Record<string, string>} */ { name, body }) =>
    go("group", { id: await sendToGroup({ name, members: members.names(), body }) }, { replace: true });
  return {
    title: t`Start a group`,
    ...FRAME,
    body: form(submit,
      field(t`Name of the group`, { name: "name", dir: "auto", autofocus: true }),
      members.element,
      field(t`First message`, { name: "body", dir: "auto" }),
      h("small", {}, t`A group has three to eight members. To add or drop someone, start a new one.`),
      h("button.large", {}, t`Send`)),
  };
}
