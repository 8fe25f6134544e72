// @ts-check
// Urgent calls: making one, answering one, and the alarm that every page has while one waits.

import { freshId, get, post } from "../shared/api.js";
import { withCounter } from "../shared/counter.js";
import { action, badge, field, form, h, show, showEach, theirs } from "../shared/dom.js";
import { listOf, rich, t } from "../shared/phrases.js";
import { go, link, rest, wake } from "../shared/shell.js";
import { me, time } from "./me.js";
import { chime } from "./news.js";
import { picker } from "./picker.js";

/**
 * @typedef {{ id: number, caller: string, body: string, at_s: number, made_s: number | null, open: boolean,
 *   calling: string[], stored: string[], answered: string[] }} Call
 * @typedef {{ wardens: string[], left_today: number, made: Call[], received: Call[] }} Calls
 */

const BODY_BYTES_MAX = 100;
const WARDENS_MAX = 4;
const CALLS_SHOWN = 5;
const ALARM_MS = 3000;

/** It needs no PIN, so a locked page sounds too. It says nothing of who has called, or why. */
export async function keepAlarm() {
  const alarm = h("div.alarm", { role: "alert" }, h("a", { href: link("urgent") }, t`An urgent call is waiting for an answer.`));
  for (;;) {
    const isWaiting = await get("/v1/calls/waiting").catch(() => false);
    if (!isWaiting) alarm.remove();
    else if (!alarm.isConnected) document.querySelector("main")?.before(alarm);
    if (isWaiting) chime("urgent");
    await rest(new AbortController().signal, ALARM_MS);
  }
}

/** @param {Call} call */
const close = ({ caller, id }) => () => post("/v1/calls/close", { caller, id }).then(wake);

/** @param {Call} call */
function received(call) {
  const { caller, body, at_s, made_s, open } = call;
  return h(`section.card${open ? ".ringing" : ""}`, { "aria-label": body },
    h("h2", {}, rich`Urgent, from ${theirs(caller)}`), h("p", { dir: "auto" }, body),
    h("small", {}, made_s == null ? t`It arrived at ${time(at_s)}.` : t`It was made at ${time(made_s)}.`),
    open ? action(t`Tell them that I have seen it`, close(call)) : h("a.button.plain", { href: link("chat", { name: caller }) }, t`Write a text`));
}

/** @param {Call} call */
function made(call) {
  const { body, at_s, open, calling, stored, answered } = call;
  /** @type {(names: string[], tone: string, words: string) => HTMLElement[]} */
  const stage = (names, tone, words) => names.map((name) => h("p.spread", {}, theirs(name), badge(tone, words)));
  return h("section.card", { "aria-label": body },
    h("strong", { dir: "auto" }, body), h("small", {}, time(at_s)),
    stage(answered, "good", t`Has seen it`), stage(stored, "waiting", t`Arrived, not seen yet`), stage(calling, open ? "waiting" : "bad", t`Not reached`),
    open && [h("small", {}, t`This handset goes on calling for a day, or until one of them has seen it. Leave it on.`), action(t`Stop calling`, close(call), ".danger")]);
}

/** @param {Pick<Calls, "wardens" | "left_today">} calls */
function calling({ wardens, left_today }) {
  const change = h("a.button.plain", { href: link("wardens") }, t`Choose my wardens`);
  if (!wardens.length) return [h("p", {}, t`An urgent call goes to your wardens: up to four neighbours who have agreed to it. You have none yet.`), change];
  const id = freshId();
  return [
    left_today === 0 ? h("p.note.bad", {}, t`You have made three calls in the last 24 hours, which is the limit. Send a text instead.`)
      : form((/** @type {{ body: string }} */ { body }) => post("/v1/calls", { id, body }).then(wake),
        withCounter(BODY_BYTES_MAX, field(t`Where are you, and what is wrong?`, { name: "body", dir: "auto" }, t`It goes to ${listOf(wardens)}. Calls left today: ${left_today}.`)),
        h("button.large.urgent", {}, t`Call my wardens`)),
    change];
}

export function urgent() {
  const [waiting, latest, controls, older] = [h("div.stack"), h("div.stack"), h("div.stack"), h("div.stack")];
  const warning = h("p.note.waiting", {}, t`This is no rescue service. A call may come late or never, and a warden’s phone sounds only while these pages are open. If you can reach the emergency services, do that first.`);
  return {
    title: t`Urgent calls`,
    back: link("home"),
    tab: "home",
    body: [waiting, latest, warning, controls, older],
    async refresh() {
      /** @type {Calls} */
      const { wardens, left_today, ...calls } = await get("/v1/calls");
      const [own, theirCalls] = [calls.made.reverse(), calls.received.reverse()];
      showEach(waiting, theirCalls.filter(({ open }) => open), received);
      showEach(latest, own.filter(({ open }, place) => open || place === 0), made);
      show(controls, { wardens, left_today }, calling);
      showEach(older, theirCalls.filter(({ open }) => !open).slice(0, CALLS_SHOWN), received);
    },
  };
}

export async function wardens() {
  const chosen = await picker(t`Who is to get your urgent calls?`, WARDENS_MAX, (await get("/v1/calls", { member: me.name })).wardens);
  async function submit() {
    await post("/v1/calls/wardens", { wardens: chosen.names() });
    go("urgent", {}, { replace: true });
  }
  return {
    title: t`Choose my wardens`,
    back: link("urgent"),
    tab: "home",
    body: form(submit, h("p", {}, t`Pick up to four who live near you, and ask them first. Someone with a pocket handset is best, since it rings by itself.`),
      chosen.element, h("button.large", {}, t`Save`)),
  };
}
