// Conversations. A stall's request for payment is a text too, which gets a button.

import { follower, freshId, get, post } from "../shared/api.js";
import { withCounter } from "../shared/counter.js";
import { action, form, h, icon, showEach, theirs } from "../shared/dom.js";
import { dropDraft, withDraft } from "../shared/drafts.js";
import { money, plural, readMoney } from "../shared/format.js";
import { go, link, wake } from "../shared/shell.js";
import { directory } from "./directory.js";
import { me, nameToday, personRow, stateBadge, time } from "./me.js";
import { paymentsTo } from "./paid.js";
import { unreadTexts } from "./unread.js";

const REQUEST = /^Please pay (\d{1,13}\.\d\d)(?: for (.*?))? \(sale (\d{1,5})\)$/s;
const TEXTS_SHOWN = 200;
/** A text counts as read once so many have come after it. */
const UNREAD_AMONG = 2000;
const TEXT_BYTES_MAX = 1000;
const SEND = "M4 12l16-8-6 16-3-7z";

const currentInbox = follower("/v1/inbox", { last: UNREAD_AMONG });
export const fetchInbox = async () => ([{ items: me.inbox }, me.muted] = await Promise.all([currentInbox(), get("/v1/muted")]));
const isHeeded = ({ sender }) => !me.muted.includes(sender);
export const nextNumber = () => (me.inbox.findLast(isHeeded)?.number ?? -1) + 1;

let unreadNumbers = new Set();

/** `opened` names a conversation that is being read. */
export function showUnread(opened) {
  unreadNumbers = unreadTexts(me.name, me.inbox.filter(isHeeded), document.hidden ? undefined : opened);
  document.querySelector("nav [data-view=texts]").dataset.count = unreadNumbers.size || "";
}

function progress({ delivered, overtaken, recipient_left, on_its_way }) {
  if (overtaken) return "Given up before it was confirmed, since it can no longer arrive in order. Write it again if it still matters.";
  if (recipient_left) return "Not confirmed: they have left the exchange.";
  if (delivered) return "Delivered";
  return on_its_way && me.account.radio_answering ? "On its way" : "Waiting";
}

/**
 * Gives a function that fetches the texts in and out that `query` picks, oldest first, and says whether there are older ones.
 * The order comes from the handset's count, since its clock may have been set.
 */
function textFollower(query) {
  const lists = ["/v1/inbox", "/v1/texts"].map((path) => follower(path, query));
  return async () => {
    const [inbox, outbox] = await Promise.all(lists.map((list) => list()));
    const got = inbox.items.map((text) => ({
      number: text.number, place: text.number, name: text.sender, body: text.body, at_s: text.stored_s, unordered: text.unordered,
    }));
    const sent = outbox.items.map((text) => ({
      id: text.id, place: text.written_after - 0.5, name: text.recipient, body: text.body, at_s: text.written_s,
      progress: progress(text), isOver: text.delivered || text.overtaken,
    }));
    // An empty name is left out of the request, and must not stand for everyone.
    const all = (query.with === "" ? [] : [...got, ...sent]).sort((one, other) => one.place - other.place);
    return { all, hasOlder: inbox.earlier + outbox.earlier > 0 || all.length > query.last };
  };
}

export function texts({ archived }) {
  const rows = h("ul.rows", { "data-empty": archived ? "Nothing is archived." : "No texts yet." });
  const latest = textFollower({ archived, latest: true, last: TEXTS_SHOWN + me.muted.length });
  const row = ({ name, body, at_s, progress, unread }) =>
    personRow(link("chat", { name, archived }), name, [progress && "You: ", theirs(body)],
      h("small", {}, time(at_s)), unread ? h("span.count", {}, `${unread} new`) : progress && h("small", {}, progress));
  return {
    title: archived ? "Archived texts" : "Texts",
    back: archived && link("texts"),
    body: archived ? rows : [
      h("a.button", { href: link("write") }, "Write a text"), rows,
      h("a.button.plain", { href: link("texts", { archived: true }) }, "Archived texts"),
      me.muted.length > 0 && h("details", {}, h("summary", {}, "Muted"), h("ul.rows", {}, me.muted.map((name) => personRow(link("chat", { name }), name))))],
    async refresh() {
      const last = new Map();
      for (const text of (await latest()).all) {
        last.delete(text.name);
        last.set(text.name, { ...text, unread: 0 });
      }
      if (!archived) me.muted.forEach((name) => last.delete(name));
      const shown = [...last.values()].reverse();
      for (const { number, sender: name, body, stored_s: at_s } of archived ? [] : [...me.inbox].reverse()) {
        if (!unreadNumbers.has(number) || me.muted.includes(name)) continue;
        if (!last.has(name)) shown.push(last.set(name, { name, body, at_s, unread: 0 }).get(name));
        last.get(name).unread++;
      }
      showEach(rows, shown.filter(({ unread }, place) => unread > 0 || place < TEXTS_SHOWN), row);
    },
  };
}

export const write = () => ({
  title: "Write a text",
  back: link("texts"),
  tab: "texts",
  ...directory("Who is it for?", ["texted", "paid"], (name) => link("chat", { name })),
});

/** How long a sale waits to be paid. */
const SALE_LIFE_S = 12 * 3600;

const isRequest = ({ progress, body }) => !progress && REQUEST.test(body);

/**
 * Gives each request a payment that names its sale and is of its amount. The oldest request has first call.
 * A till may draw a number again, so a payment from before the request may be another sale's.
 * One from just before is far likelier to have been made by this sale's code, while the request was on its way.
 */
function markRequests(conversation, payments, otherFolder) {
  const unclaimed = payments.filter(({ state }) => ["pending", "completed", "unreceipted"].includes(state));
  const heard = new Set([...conversation, ...otherFolder].filter(({ progress }) => !progress).map(({ body }) => body));
  for (const text of conversation.filter(isRequest)) {
    const [, price, note, sale] = text.body.match(REQUEST);
    const amount = readMoney(price);
    const answers = (made) => made.amount === amount && made.sale === Number(sale);
    const isEarlier = (made) => made.keyed_s < text.at_s && text.at_s <= me.account.now_s;
    const place = unclaimed.findIndex((made) => answers(made) && !isEarlier(made));
    const earlier_s = unclaimed.findLast(answers)?.keyed_s;
    const isCancelled = heard.has(`Cancelled: do not pay ${price} (sale ${sale})`);
    const parts = unclaimed.filter((made) => made.sale === Number(sale) && !isEarlier(made));
    const given = parts.reduce((sum, made) => sum + made.amount, 0);
    const isDue = !isCancelled && given < amount && (earlier_s == null || earlier_s < text.at_s - SALE_LIFE_S);
    text.request = { amount, note, sale, isDue, given, earlier_s, state: place < 0 ? null : unclaimed.splice(place, 1)[0].state };
  }
}

function bubble({ name, body, at_s, progress, request, unordered }) {
  const answer = ({ amount, note, sale, isDue, given, earlier_s, state }) =>
    state ? stateBadge(state) : [
      earlier_s != null && h("small", {}, `You paid a sale with this number and sum before this request came (${time(earlier_s)}).`),
      given > 0 && h("small", {}, `Your payments for this sale come to ${money(given)}.`),
      isDue && h("a.button", { href: link("pay", { payee: name, amount: money(amount), note, sale }) }, `Pay ${money(amount)}`)];
  return h(`div.bubble.${progress ? "mine" : "yours"}`, {},
    h("span.unseen", {}, progress ? "You:" : [theirs(name), ":"]),
    h("p", { dir: "auto" }, body),
    request && answer(request),
    unordered && h("p", {}, h("small", {}, h("span.undelivered", {}, "May be out of order, or a repeat: a handset was replaced or restored, or two are in use."))),
    h("small", {}, time(at_s), progress && [" · ", h(`span.${progress === "Delivered" ? "delivered" : "undelivered"}`, {}, progress)]));
}

/** The status with which a handset says that it may have forgotten the first try. */
const CANNOT_TELL = 409;

/** Gives the form, and a function to call with the conversation. */
function composer(name) {
  const key = JSON.stringify(["text", me.name, name]);
  // A try that went unanswered may have been taken, so the same words go again under the same id, even after a reload.
  const tryKey = `try of ${key}`;
  const lastTry = () => JSON.parse(sessionStorage.getItem(tryKey));
  const finish = ({ body }) => {
    sessionStorage.removeItem(tryKey);
    if (element.elements.body.value !== body) return;
    element.reset();
    element.querySelector(".problem").textContent = "";
    dropDraft(key);
  };
  const see = (texts) => {
    const last = lastTry();
    if (last && !element.ariaBusy && texts.some(({ id }) => id === last.id)) finish(last);
  };
  const send = async ({ body }) => {
    if (!body.trim()) return;
    const last = lastTry();
    const text = last?.body === body ? last : { id: freshId(), recipient: name, body, start: (await get("/v1/status")).start };
    sessionStorage.setItem(tryKey, JSON.stringify(text));
    await post("/v1/texts", text).catch((refusal) => {
      // The member has been told, so another tap is a new text.
      if (refusal.status === CANNOT_TELL) sessionStorage.removeItem(tryKey);
      throw refusal;
    });
    finish(text);
    wake();
  };
  const onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    event.target.form.requestSubmit();
  };
  const element = withDraft(key, withCounter(TEXT_BYTES_MAX, form(send, h("div.composer", {},
    h("textarea", { name: "body", rows: 1, "aria-label": "Message", placeholder: "Message", autofocus: true, dir: "auto", onkeydown }),
    h("button", { "aria-label": "Send" }, icon(SEND))))));
  return { element, see };
}

export function chat({ name = "", archived }) {
  const log = h("div.log", { role: "log", "aria-label": "Conversation", tabindex: 0 });
  const follow = (last) => ({ last, next: textFollower({ archived, with: name, last }) });
  let shown = follow(TEXTS_SHOWN);
  const onclick = () => {
    shown = follow(shown.last + TEXTS_SHOWN);
    wake();
  };
  const older = h("button.plain.small", { onclick }, "Show older");
  const otherFolder = follower("/v1/inbox", { archived: !archived, with: name, last: TEXTS_SHOWN });
  const writing = composer(name);
  return {
    title: theirs(name),
    back: link("texts", { archived }),
    tab: "texts",
    body: [
      h("a.tidy-link", { href: link("tidy", { name, archived }) }, archived ? "Bring back or delete" : "Archive or delete, or mute"),
      h("div.scroller", {}, log, older), !archived && writing.element],
    async refresh() {
      const { last, next } = shown;
      const { all, hasOlder } = await next();
      if (!archived) showUnread(all[0]?.name);
      writing.see(all);
      if (all.some(isRequest)) markRequests(all, await paymentsTo(name), (await otherFolder()).items);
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
      h("p", {}, "Archived texts stay on this handset, out of the list. Deleted ones cannot be brought back. ", theirs(name), " keeps their own copy."),
      count < all.length && h("p.note.waiting", {}, `${plural(all.length - count, "text")} of yours will stay until delivered.`),
      archived ? action(`Bring back ${plural(count, "text")}`, move("current")) : action(`Archive ${plural(count, "text")}`, move("archived")),
      action(`Delete ${plural(count, "text")} for good`, move("deleted"), ".danger"),
      h("p", {}, "A muted member’s texts are kept under “Muted”, with no sound and no count. They are not told, and can still pay you."),
      action(isMuted ? "Unmute" : "Mute", change("/v1/muted", { sender: name, muted: !isMuted }), ".plain"),
    ],
  };
}
