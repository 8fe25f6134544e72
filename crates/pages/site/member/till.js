// The till: key in a price and serve the next customer, while earlier sales turn green.

import { freshId, get, post } from "../shared/api.js";
import { action, announce, badge, field, form, h, show, showEach, theirs } from "../shared/dom.js";
import { dateOf, money, readMoney, shortNumber } from "../shared/format.js";
import { plural, t } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { unlessLeft, wasLeft } from "./door.js";
import { ZONE, exportStatement, me, personRow, time } from "./me.js";
import { receiptLink, sumOf } from "./sale.js";
import { asSaved, savedSale } from "./shelf.js";

/** The page stays this size however long the day has been. The search finds the rest. */
const PAID_SHOWN = 20;
const JUST_PAID_SHOWN = 3;
const KEYS = ["1", "2", "3", "4", "5", "6", "7", "8", "9", ".", "0", "⌫"];
const KEY_NAMES = { ".": t`Point`, "⌫": t`Delete`, "+": t`Add an item` };

const addUp = (typed) => typed.replace(/\+\s*$/, "").split("+").reduce((sum, item) => sum + readMoney(item), 0);

function sumSoFar(typed) {
  try {
    return typed.includes("+") ? t`Together ${money(addUp(typed))}` : "";
  } catch {
    return "";
  }
}

function keypad() {
  const price = h("input.figure", { name: "amount", "aria-label": t`Price`, inputmode: "none", placeholder: "0.00", autocomplete: "off", autofocus: true });
  const sum = h("small.subtotal", { role: "status" });
  // A try that had no answer is made again under its id, until another price is keyed in.
  let sale = null;
  price.oninput = () => {
    sale = null;
    price.form.querySelector(".problem").textContent = "";
    sum.textContent = sumSoFar(price.value);
  };
  const key = (sign) => {
    const onclick = () => {
      price.value = sign === "⌫" ? price.value.slice(0, -1) : price.value + sign;
      price.scrollLeft = price.scrollWidth;
      price.oninput();
    };
    return h("button.plain", { type: "button", tabindex: -1, "aria-label": KEY_NAMES[sign], onclick }, sign);
  };
  const charge = async ({ amount: typed, how }) => {
    const amount = addUp(typed);
    if (!amount) throw new Error(`amount: ${t`key in the price first`}`);
    if (sale?.amount !== amount) sale = { id: freshId(), amount };
    if (how === "radio") return go("ask", sale);
    const { id, number, state, payments } = await post("/v1/sales", sale);
    if (state !== "waiting" || payments.length > 0) {
      sale = null;
      throw new Error(t`The first try opened sale ${number}, which has since had a payment or been cancelled. If this is another customer, tap again.`);
    }
    go("sale", { id });
  };
  return form(charge, price, sum, h("div.keypad", {},
    h("div.keys", { dir: "ltr" }, KEYS.map(key)),
    key("+"),
    h("button", { name: "how", value: "code" }, t`Show code`),
    h("button", { name: "how", value: "radio" }, t`Ask by radio`)));
}

const MAY_BE_INCOMPLETE = t`This total may be short: the handset may have no record of some of the day’s payments or refunds. Your balance has them all once it is checked.`;

function waitingSale({ id, number, server, amount, customer, order_from, may_be_paid, owed, at_s }) {
  const who = order_from ?? customer;
  return h("li", {}, h("a", { href: link("sale", { id }) }, h("span.sum", {}, money(amount)), h("small", {}, who ? theirs(who) : time(at_s)),
    h("small.whole", {}, h("span.unseen", {}, t`Sale `), h("bdi", {}, shortNumber(number))), server && h("small", {}, theirs(server)),
    (order_from || may_be_paid) && h("small.ordered", {}, may_be_paid ? t`May be paid` : t`Order in hand`),
    owed < amount && h("small.ordered", {}, t`Only ${money(amount - owed)} paid`)));
}

function standing({ amount, state, refunds, refunded, recovered, made_s, was_cancelled, owed }) {
  if (refunds.some((made) => made.state === "lapsed")) return ["quiet", t`Refund too old to trace`];
  if (sumOf(refunds) > refunded) return ["waiting", t`Refund of ${money(sumOf(refunds) - refunded)} pending`];
  if (refunded > 0) return ["quiet", refunded === amount ? t`Refunded` : t`${money(refunded)} refunded`];
  if (recovered) return ["quiet", t`Earlier payment`];
  if (was_cancelled) return ["waiting", t`Paid late: refund?`];
  if (owed > 0) return ["waiting", t`Part payment`];
  if (state === "received") return ["quiet", t`Received`];
  return made_s == null ? ["good", t`Paid`] : ["quiet", t`Paid earlier`];
}

function purpose({ id, for_sale, payments, owed, over, was_cancelled }) {
  if (for_sale == null) return t` · no sale`;
  const sale = was_cancelled ? t`cancelled sale ${for_sale}` : t`sale ${for_sale}`;
  const share = payments.length > 1 ? t`one of ${payments.length} payments for ${sale}` : id == null ? t`part of ${sale}` : sale;
  const gap = owed > 0 ? t`${money(owed)} not paid` : over > 0 && t`${money(over)} over the price`;
  return [` · ${share}`, gap && [" · ", h("strong", {}, gap)]];
}

function paidSale(paid) {
  const { amount, customer, note, at_s, made_s, seq, server } = paid;
  return personRow(receiptLink(customer, seq), customer, [time(made_s ?? at_s), purpose(paid), server && [" · ", theirs(server)], note && [" · ", theirs(note)]],
    h("span.sum", {}, money(amount)), badge(...standing(paid)));
}

/** In a rush the list of payments is below the screen, so the latest are also over the keypad. */
const justPaid = ({ customer, amount, for_sale, owed }) =>
  h(owed > 0 ? "li.part" : "li", {}, h("span.sum", {}, owed > 0 ? t`Only ${money(amount)}` : `✓ ${money(amount)}`), theirs(customer), h("strong.number", {}, for_sale == null ? t`no sale` : h("bdi", {}, shortNumber(for_sale))));

/** One that has just come and stands, whether or not it is the whole price. */
const isNews = (paid) => standing({ ...paid, owed: 0 })[0] === "good";

const announcement = ({ customer, amount, owed }) =>
  t`${customer} has paid ${money(amount)}.` + (owed > 0 ? ` ${t`${money(owed)} of that sale is not paid.`}` : "");

const givenBack = ({ customer, seq, amount, for_sale, at_s, recovered }) =>
  personRow(receiptLink(customer, seq), customer, [at_s != null && time(at_s), for_sale != null && t` · sale ${for_sale}`],
    h("span.sum", {}, money(-amount)), badge("quiet", recovered ? t`Given back earlier` : t`Given back`));

const tally = ({ count, refunded }) => [` · ${plural(count, "payment")}`, refunded > 0 && t`, less ${money(refunded)} refunded`];

const drawServers = (totals) => totals.some(({ server }) => server) && totals.map((sums) =>
  h("p.spread", {}, h("small", {}, theirs(sums.server ?? t`Other`), tally(sums)), h("small.sum", {}, money(sums.total - sums.refunded))));

const drawDays = (days) => days.length > 1 && days.map((day) =>
  h("a.card.row", { href: link("till", { day: day.id, shelf: day.shelf }) }, h("span.grow", {}, t`The day from ${day.began}`, tally(day)), h("span.sum", {}, money(day.total - day.refunded))));

/** With a `date`, or the id of a `day` or a `shelf`, it shows that trade and sells nothing. */
export function till({ date, day: dayId, shelf }) {
  const period = dayId ? { day: dayId, shelf } : date ? { date, zone: ZONE, shelf } : shelf && { shelf };
  const [dayName, servers, parts, uncounted] = [dayId ? t`That day` : date ?? (shelf ? t`Its last day` : t`Today`), h("div"), h("div.stack"), h("small")];
  const refunds = h("ul.rows.paid", { "aria-label": t`Refunds` });
  const [total, waitingHeading] = [h("p.spread"), h("h2")];
  const waiting = h("ul.tickets", { "aria-label": t`Not paid yet`, tabindex: shelf ? 0 : null });
  const unpaid = h("section.stack", {}, waitingHeading, waiting);
  const paid = h("ul.rows.paid", { "aria-label": t`Paid` });
  const latest = h("ul.just-paid", { "aria-hidden": "true", "data-empty": t`The latest payments will show here.` });
  let search = "";
  let last = null;
  // It is kept after a try that had no answer, so that the next cannot end the day after.
  let dayToEnd = null;
  const oninput = (event) => {
    search = event.target.value;
    wake();
  };
  const finder = field(t`Find an earlier customer`, { type: "search", oninput });
  const drawTotal = ([count, sum, refunded]) => [
    h("span", {}, h("strong", {}, dayName), h("small", {}, tally({ count, refunded }))),
    h("span.sum.total", {}, money(sum - refunded)),
  ];
  const chores = h("div.pair", {},
    !me.sellsOnly && action(t`Export`, unlessLeft(() => exportStatement(`takings-${date ?? dateOf(last.since_s, me.clock)}.csv`, { ...period, till: true })), ".plain"),
    h("a.button.plain", { href: link("code") }, t`My stall’s code`));
  const [doubt, since] = [h("p.note.waiting"), h("p")];
  const endDay = async () => {
    dayToEnd ??= last.days[0].id;
    await post(`/v1/till/end-day?limit=0&day=${dayToEnd}`);
    dayToEnd = null;
    ending.open = false;
    finder.querySelector("input").value = search = "";
    wake();
  };
  const ending = h("details", { ontoggle: () => (dayToEnd = null) }, h("summary", {}, t`End the day`), since, action(t`Begin a new day`, unlessLeft(endDay), ".danger"));
  const earlier = h("details", {}, h("summary", {}, t`Another day`),
    form((typed) => go("till", { ...typed, shelf }), field(t`Date`, { name: "date", type: "date", value: date }), h("button.plain", {}, t`Show that day`)));
  const trade = h("section.stack", { "aria-label": dayName }, total, parts, servers, uncounted, doubt, finder, paid, refunds, chores, !me.sellsOnly && [!period && ending, earlier]);
  return {
    title: shelf ? t`A till on the shelf` : t`Till`,
    back: period && link(shelf ? "shelves" : "till"),
    body: period ? [shelf && asSaved(), trade, shelf && unpaid] : h("div.columns", {}, h("div.stack", {}, latest, keypad(), unpaid), trade),
    async refresh() {
      const day = await get("/v1/till", { limit: PAID_SHOWN, search, ...period });
      const newest = day.paid.find(({ recovered }) => !recovered);
      if (last && newest && day.count > last.count && !search) announce(announcement(newest));
      last = day;
      show(total, [day.count, day.total, day.refunded], drawTotal);
      show(servers, day.by_server, drawServers);
      show(parts, day.days.map((it) => ({ ...it, shelf, began: time(it.since_s), since_s: null })), drawDays);
      show(uncounted, day.earlier, (sum) => t`${money(sum)} of earlier payments is in your balance, and not in this total.`);
      show(doubt, day.may_be_incomplete, (isInDoubt) => isInDoubt && MAY_BE_INCOMPLETE);
      show(since, time(day.since_s), (began) => t`This day began at ${began}. A new day starts from nothing. This one’s payments stay under “Another day”.`);
      show(waitingHeading, day.waiting.length, (count) => t`${count} not paid yet`);
      unpaid.hidden = !day.waiting.length;
      finder.hidden = day.count <= PAID_SHOWN && !search;
      [parts.hidden, uncounted.hidden, refunds.hidden] = [day.days.length < 2, !day.earlier, !day.refunds.length];
      paid.dataset.empty = search ? t`No payment has that customer or sale.` : period ? t`No payments that day.` : t`No payments today.`;
      showEach(refunds, day.refunds, givenBack);
      if (!search) showEach(latest, day.paid.filter(isNews).slice(0, JUST_PAID_SHOWN), justPaid);
      showEach(waiting, day.waiting, shelf ? savedSale : waitingSale);
      showEach(paid, wasLeft() ? day.paid.map((it) => ({ ...it, note: "" })) : day.paid, paidSale);
    },
  };
}
