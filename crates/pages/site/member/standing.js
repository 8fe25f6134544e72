// @ts-check
// Standing orders: the list, and setting one up or changing it.

import { get, post } from "../shared/api.js";
import { action, choice, field, form, h, showEach, theirs } from "../shared/dom.js";
import { dateOf, money, monthAt, monthCount, readMoney } from "../shared/format.js";
import { dateLocales, rich, t } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { directory } from "./directory.js";
import { me, stateBadge } from "./me.js";

/**
 * @typedef {{ month: string, payment: { id: number, amount: number, state: string, waiting: string | null } }} Instalment
 * @typedef {{ id: number, payee: string, amount: number, note: string, day: number | null, last_month: string | null,
 *   next: string | null, next_amount: number | null, paused: boolean, relays_date: string | null, instalments: Instalment[] }} Order
 */

const FRAME = { back: link("standing"), tab: "pay" };
const [MONTHS_AHEAD, INSTALMENTS_SHOWN] = [36, 3];
const PAUSED = t`Your account has been restored, or used on another handset, so you may have stopped or changed this since. It pays nothing until you keep it.`;

/** @param {string} date */
const monthName = (date) => monthAt(monthCount(date))[1];

/** @param {string} date */
const dayName = (date) => new Date(`${date}T12:00`).toLocaleDateString(dateLocales(), { dateStyle: "long" });

/** @param {Instalment} instalment */
const instalmentRow = ({ month, payment: { id, amount, state, waiting } }) =>
  h("li", {}, h("a.row", { href: link("payment", { id }) }, h("span.grow", {}, monthName(month)), h("span.sum", {}, money(amount)),
    stateBadge(waiting === "confirmation" ? "held" : state)));

/** @param {Order} order */
function card({ id, payee, amount, note, last_month, next, next_amount, paused, relays_date, instalments }) {
  const tell = (/** @type {string} */ word) => () => post(`/v1/standing-orders/${id}/${word}`).then(wake);
  return h("section.card", { "aria-label": `${payee} ${note}` },
    h("p.spread", {}, h("strong", {}, theirs(payee), note && [" · ", theirs(note)]), h("span.sum", {}, money(amount))),
    paused ? [h("p.note.waiting", {}, PAUSED), action(t`Keep it`, tell("keep"))]
      : relays_date ? [h("p.note.waiting", {}, t`The relays say that today is ${dayName(relays_date)}, and this handset’s clock does not. It waits until they agree.`),
        action(t`The relays are right: pay it`, tell(`keep?date=${relays_date}`))]
      : h("small", {}, !next ? t`It has made its last payment.` : last_month ? t`Next on ${dayName(next)}, until ${monthName(last_month)}.` : t`Next on ${dayName(next)}.`),
    next_amount !== null && next_amount !== amount && h("small", {}, t`That month is still ${money(next_amount)}.`),
    instalments.length > 0 && h("ul.rows", {}, instalments.slice(0, INSTALMENTS_SHOWN).map(instalmentRow)),
    h("div.pair", {}, h("a.button.plain", { href: link("order", { id }) }, t`Change`), action(next ? t`Stop it` : t`Remove it`, tell("stop"), ".danger")));
}

export function standing() {
  const list = h("div.stack");
  return {
    title: t`Standing orders`,
    back: link("pay"),
    tab: "pay",
    body: [h("a.button", { href: link("order") }, t`Set up a standing order`), list,
      h("small", {}, t`This handset pays them at night, so leave it on. A backup keeps them, and a handset that is recovered without one has none.`)],
    refresh: async () => showEach(list, await get("/v1/standing-orders"), card),
  };
}

/** @param {{ id?: string, payee?: string, amount?: string, note?: string, first_month?: string }} values */
export async function order({ id, payee: picked, amount: price = "", note: about = "", first_month: wanted }) {
  /** @type {Order[]} */
  const all = await get("/v1/standing-orders");
  const old = all.find((it) => String(it.id) === id);
  const payee = old?.payee ?? picked;
  if (!payee) return { title: t`A standing order`, ...FRAME, ...directory(t`Who is to be paid?`, ["paid", "texted"], (/** @type {string} */ name) => link("order", { payee: name })) };
  const today = dateOf(me.account.now_s, me.clock);
  const months = Array.from({ length: MONTHS_AHEAD }, (_, ahead) => monthAt(monthCount(today) + ahead));
  const farEnd = old?.last_month && monthCount(old.last_month) >= monthCount(today) + MONTHS_AHEAD ? [monthAt(monthCount(old.last_month))] : [];
  const days = Array.from({ length: 31 }, (_, place) => [String(place + 1), place === 30 ? t`The last` : String(place + 1)]);
  /** @param {Record<string, string>} typed */
  async function submit({ amount, note = old?.note ?? "", day, first_month, last_month }) {
    await post("/v1/standing-orders", { payee, amount: readMoney(amount), note, day: Number(day) || null, first_month, last_month: last_month || null });
    go("standing", {}, { replace: true });
  }
  const others = all.filter((it) => it.payee === payee && it !== old && it.next);
  return {
    title: t`A standing order`,
    ...FRAME,
    body: form(submit,
      h("h2", {}, rich`To ${theirs(payee)}`, old?.note && [" · ", theirs(old.note)]),
      others.map((it) => h("p.note.waiting", {}, t`You pay them ${money(it.amount)} a month already`, it.note && [rich` for ${theirs(it.note)}`], t`. If this one is for the same thing, it replaces that. Otherwise you pay both.`)),
      field(t`Amount each month`, { name: "amount", class: "figure", inputmode: "decimal", placeholder: "0.00", value: old ? money(old.amount) : price }),
      !old && field(t`What is it for?`, { name: "note", value: about, maxlength: 100 }),
      choice(t`Day of the month`, "day", [["", t`Any quiet night`], ...days], String(old?.day ?? "")),
      h("div.pair", {}, !old?.next && choice(t`First month`, "first_month", months, wanted),
        choice(t`Last month`, "last_month", [["", t`No end`], ...months, ...farEnd], old?.last_month)),
      h("small", {}, t`If this month’s day has passed, and it is the first month, it is paid at once.`),
      h("button.large", {}, old ? t`Save` : t`Set it up`)),
  };
}
