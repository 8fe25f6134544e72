// Conversations.

import { follower, get, post } from "../shared/api.js";
import { action, h, show, showEach, theirs } from "../shared/dom.js";
import { plural, rich, t } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { composer } from "./composer.js";
import { directory } from "./directory.js";
import { me, nameToday, personRow, time } from "./me.js";
import { answer, markRequests, wordsOf } from "./requests.js";
import { unreadTexts } from "./unread.js";
import { markUnsent, sendButton } from "./unsent.js";

const TEXTS_SHOWN = 200;
/** A text counts as read once so many have come after it. */
const UNREAD_AMONG = 2000;

const currentInbox = follower("/v1/inbox", { last: UNREAD_AMONG });
export const fetchInbox = async () => ([{ items: me.inbox }, me.muted] = await Promise.all([currentInbox(), get("/v1/muted")]));
const isHeeded = ({ sender }) => !me.muted.includes(sender);
export const nextNumber = () => (me.inbox.findLast(isHeeded)?.number ?? -1) + 1;

let unreadNumbers = new Set();

/** No member's name begins with a space. */
export const groupKey = (id) => ` group ${id}`;
const inConversation = (text) => (text.group ? { ...text, sender: groupKey(text.group) } : text);
export const unreadIn = (key) => me.inbox.filter((text) => unreadNumbers.has(text.number) && inConversation(text).sender === key).length;

/** `opened` names a conversation that is being read. */
export function showUnread(opened) {
  unreadNumbers = unreadTexts(me.name, me.inbox.filter(isHeeded).map(inConversation), document.hidden ? undefined : opened);
  document.querySelector("nav [data-view=texts]").dataset.count = unreadNumbers.size || "";
}

function progress({ delivered, overtaken, held, recipient_left, on_its_way }) {
  if (overtaken) return t`Given up before it was confirmed. It may have arrived.`;
  if (held) return t`Held: they may have a later text of yours, from another handset or disk.`;
  if (recipient_left) return t`Not confirmed: they have left the exchange.`;
  if (delivered) return t`Delivered`;
  return on_its_way && me.account.radio_answering ? t`On its way` : t`Waiting`;
}

/**
 * Gives a function that fetches the texts in and out that `query` picks, oldest first, and says whether there are older ones.
 * The order comes from the handset's count, since its clock may have been set.
 */
function textFollower(query) {
  const lists = ["/v1/inbox", "/v1/texts"].map((path) => follower(path, { ...query, private: true }));
  return async () => {
    const [inbox, outbox] = await Promise.all(lists.map((list) => list()));
    const got = inbox.items.map((text) => ({
      number: text.number, place: text.number, name: text.sender, body: text.body, at_s: text.stored_s, unordered: text.unordered,
      written_s: text.written_s,
    }));
    const sent = outbox.items.map((text) => ({
      id: text.id, place: text.written_after - 0.5, name: text.recipient, body: text.body, at_s: text.written_s,
      progress: progress(text), isOver: text.delivered || text.overtaken, held: text.held, overtaken: text.overtaken,
    }));
    // An empty name is left out of the request, and must not stand for everyone.
    const all = (query.with === "" ? [] : [...got, ...sent]).sort((one, other) => one.place - other.place);
    return { all, hasOlder: inbox.earlier + outbox.earlier > 0 || all.length > query.last };
  };
}

export function texts({ archived }) {
  const rows = h("ul.rows", { "data-empty": archived ? t`Nothing is archived.` : t`No texts yet.` });
  const inGroups = h("span");
  const latest = textFollower({ archived, latest: true, last: TEXTS_SHOWN + me.muted.length });
  const row = ({ name, body, at_s, progress, unread }) =>
    personRow(link("chat", { name, archived }), name, [progress && t`You: `, theirs(wordsOf(body))],
      h("small", {}, time(at_s)), unread ? h("span.count", {}, t`${unread} new`) : progress && h("small", {}, progress));
  return {
    title: archived ? t`Archived texts` : t`Texts`,
    back: archived && link("texts"),
    body: archived ? rows : [
      h("div.pair", {}, h("a.button", { href: link("write") }, t`Write a text`), h("a.button.plain", { href: link("groups") }, t`Groups`, inGroups)), rows,
      h("a.button.plain", { href: link("texts", { archived: true }) }, t`Archived texts`),
      me.muted.length > 0 && h("details", {}, h("summary", {}, t`Muted`), h("ul.rows", {}, me.muted.map((name) => personRow(link("chat", { name }), name))))],
    async refresh() {
      const last = new Map();
      for (const text of (await latest()).all) {
        last.delete(text.name);
        last.set(text.name, { ...text, unread: 0 });
      }
      if (!archived) me.muted.forEach((name) => last.delete(name));
      const shown = [...last.values()].reverse();
      for (const { number, sender: name, body, stored_s: at_s, group } of archived ? [] : [...me.inbox].reverse()) {
        if (!unreadNumbers.has(number) || group || me.muted.includes(name)) continue;
        if (!last.has(name)) shown.push(last.set(name, { name, body, at_s, unread: 0 }).get(name));
        last.get(name).unread++;
      }
      const unreadInGroups = me.inbox.filter(({ number, group }) => group && unreadNumbers.has(number)).length;
      show(inGroups, unreadInGroups, (count) => count > 0 && h("span.count", {}, t`${count} new`));
      showEach(rows, shown.filter(({ unread }, place) => unread > 0 || place < TEXTS_SHOWN), row);
    },
  };
}

export const write = () => ({
  title: t`Write a text`,
  back: link("texts"),
  tab: "texts",
  ...directory(t`Who is it for?`, ["texted", "paid"], (name) => link("chat", { name })),
});

function bubble(text) {
  const { name, body, at_s, written_s, progress, request, unordered } = text;
  return h(`div.bubble.${progress ? "mine" : "yours"}`, {},
    h("span.unseen", {}, progress ? t`You:` : [theirs(name), ":"]),
    h("p", { dir: "auto" }, wordsOf(body)),
    request && answer(name, request),
    unordered && h("p", {}, h("small", {}, h("span.undelivered", {}, t`May be out of order, or a repeat: a handset was replaced or restored, or two are in use.`))),
    h("small", {}, written_s != null && t`Written about ${time(written_s)} · arrived `, time(at_s),
      progress && [" · ", h(`span.${progress === t`Delivered` ? "delivered" : "undelivered"}`, {}, progress)]),
    sendButton(text, me.account.stood_down));
}

export function chat({ name = "", archived }) {
  const log = h("div.log", { role: "log", "aria-label": t`Conversation`, "data-empty": t`Only the two of you can read what you write here.`, tabindex: 0 });
  const follow = (last) => ({ last, next: textFollower({ archived, with: name, last }) });
  let shown = follow(TEXTS_SHOWN);
  const onclick = () => {
    shown = follow(shown.last + TEXTS_SHOWN);
    wake();
  };
  const older = h("button.plain.small", { onclick }, t`Show older`);
  const writing = composer(name);
  return {
    title: theirs(name),
    back: link("texts", { archived }),
    tab: "texts",
    body: [
      h("a.tidy-link", { href: link("tidy", { name, archived }) }, archived ? t`Bring back or delete` : t`Archive or delete, or mute`),
      h("div.scroller", {}, log, older), !archived && writing.element],
    async refresh() {
      const { last, next } = shown;
      const { all, hasOlder } = await next();
      if (!archived) showUnread(all[0]?.name);
      writing.see(all);
      markUnsent(all);
      await markRequests(name, all);
      showEach(log, all.slice(-last), bubble);
      older.hidden = !hasOlder;
    },
  };
}

/** Acts on the conversation as it was when this view opened, so a text that comes meanwhile is left alone. */
export async function tidy({ name = "", archived }) {
  const { all } = await textFollower({ archived, with: name })();
  const received = all.filter((text) => !text.progress).map((text) => text.number);
  const sent = all.filter((text) => text.isOver).map((text) => text.id);
  const count = received.length + sent.length;
  const isMuted = me.muted.includes(await nameToday(name));
  const move = (to) => change("/v1/texts/move", { to, received, sent });
  const change = (path, body) => async () => {
    await post(path, body);
    await fetchInbox();
    go("texts", {}, { replace: true });
  };
  return {
    title: theirs(name),
    back: link("chat", { name, archived }),
    tab: "texts",
    body: [
      h("p", {}, rich`Archived texts stay on this handset, out of the list. Deleted ones cannot be brought back. ${theirs(name)} keeps their own copy.`),
      count < all.length && h("p.note.waiting", {}, t`${plural(all.length - count, "text")} of yours will stay until delivered.`),
      archived ? action(t`Bring back ${plural(count, "text")}`, move("current")) : action(t`Archive ${plural(count, "text")}`, move("archived")),
      action(t`Delete ${plural(count, "text")} for good`, move("deleted"), ".danger"),
      h("p", {}, t`A muted member’s texts are kept under “Muted”, with no sound and no count. They are not told, and can still pay you.`),
      action(isMuted ? t`Unmute` : t`Mute`, change("/v1/muted", { sender: name, muted: !isMuted }), ".plain"),
    ],
  };
}
