// One sale: its code, or its request by radio, until it is paid.

import { find, get, post } from "../shared/api.js";
import { qr } from "../shared/code.js";
import { action, field, form, h, show, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { directory } from "./directory.js";
import { me, nameToday, personRow, saleNumber, verdict } from "./me.js";
import { startOfFirstTry } from "./tries.js";

const SETTLED = ["paid", "received"];
const ONLY_RECEIVED = t`The money is yours, but the air was too busy for the till to prove that this payment is new. It is, unless another handset takes payments for you, or this one’s memory card was put back from a copy.`;

async function drawCode(price) {
  const made = await get("/v1/code", price);
  // A page that frames this one, as the demo does, has no camera to read the code with.
  if (parent !== window) parent.postMessage({ code: made.link }, "*");
  return qr(made);
}

export const code = async () => ({
  title: t`My stall’s code`,
  back: link("till"),
  tab: "till",
  body: h("div.card.centred", {}, h("h2", {}, rich`Pay ${theirs(me.name)}`), await drawCode({}), h("p", {}, t`Scan it, and type the amount yourself.`)),
});

export const receiptLink = (payer, seq) => !me.sellsOnly && link("receipt", { payer, seq });

export const sumOf = (payments) => payments.reduce((sum, { amount }) => sum + amount, 0);

/**
 * Going back to correct a request leads here with the id of a sale that is open already. Each correction takes the next
 * id. This gives the sales that have been made so.
 */
async function requestsFrom(id) {
  const found = await find(`/v1/sales/${id}`);
  return found ? [found, ...await requestsFrom(id + 1)] : [];
}

export async function ask({ id, amount, customer }) {
  const price = money(Number(amount));
  if (!customer) {
    const names = directory(t`Who is the customer?`, ["customers", "texted"], (name) => link("ask", { id, amount, customer: name }));
    return { title: t`Ask for ${price}`, back: link("till"), tab: "till", ...names };
  }
  const made = await requestsFrom(Number(id));
  const last = made.at(-1);
  const same = last?.amount === Number(amount) && last.customer === await nameToday(customer) ? last : null;
  const waitingBut = (kept) => made.filter((it) => it.state === "waiting" && it !== kept);
  const isAnswered = same?.payments.length > 0;
  if (isAnswered && waitingBut(same).length === 0) go("sale", { id: same.id }, { replace: true });
  const send = async ({ note }) => {
    const isRepeat = isAnswered || (same?.state === "waiting" && same.note === note);
    const sale = { id: Number(id) + made.length, amount: Number(amount), customer, note };
    if (!isRepeat) await post("/v1/sales", { ...sale, start: await startOfFirstTry("sale tries", String(sale.id)) });
    for (const wrong of waitingBut(isRepeat && same)) await post(`/v1/sales/${wrong.id}/cancel`);
    go("till");
  };
  return {
    title: t`Ask for ${price}`,
    back: link("ask", { id, amount }),
    tab: "till",
    body: form(send,
      h("p", {}, rich`${h("strong", {}, theirs(customer))} will get a text with a button to pay ${price}.`),
      waitingBut(same).map((wrong) => h("p.note", {}, rich`This takes the place of your request to ${theirs(wrong.customer)}, which will be cancelled.`)),
      field(t`What is it for?`, { name: "note", maxlength: 100, autofocus: true }, t`Optional.`),
      h("button.large", {}, t`Send the request`)),
  };
}

/** Whatever makes a sale other than one payment of its price. */
function remarks({ amount, state, customer, payments, refunded, owed, over, was_cancelled, order_from }) {
  const [come, isSettled] = [sumOf(payments), SETTLED.includes(state)];
  const line = (made) => personRow(receiptLink(made.customer, made.seq), made.customer,
    made.refunded > 0 && t`${money(made.refunded)} refunded`, h("span.sum", {}, money(made.amount)));
  return [
    over > 0 && h("p.note", {}, t`${money(amount + over)} has come for this sale, which is ${money(over)} over its price.`),
    owed > 0 && owed < amount && h("p.note.waiting", {}, t`Only ${money(amount - owed)} has come, so ${money(owed)} is not paid.`),
    (payments.length > 1 || (come > 0 && come !== amount)) && h("ul.rows", { "aria-label": t`Payments for this sale` }, payments.map(line)),
    refunded > 0 && h("p.note", {}, rich`${money(refunded)} refunded to ${theirs(customer)}.`),
    isSettled && was_cancelled && h("p.note.waiting", {}, t`The payment came after the sale was cancelled or had lapsed. If they did not get the goods, refund it from its receipt.`),
    state === "cancelled" && !order_from && h("p.note", {},
      customer ? [rich`${theirs(customer)} can still pay until their handset hears of a cancellation.`] : t`Someone who has scanned its code can still pay.`,
      t` If they do, it shows among today’s payments.`),
  ];
}

export async function sale({ id }) {
  const { amount, note, number, server } = await get(`/v1/sales/${id}`);
  let [picture, asked] = [null, null];
  const [sign, notes, choices] = [h("div", { role: "status" }), h("div.stack"), h("div.stack")];
  const figure = () => [h("p.figure", {}, money(amount)), saleNumber(number)];
  const draw = ({ state, customer, order_from, may_be_paid, payments, owed }) => {
    const kept = payments.filter((made) => made.refunded < made.amount);
    const payers = new Set((kept.length ? kept : payments).map((made) => made.customer));
    const who = [...payers].map((payer, place) => [place > 0 && t` and `, h("strong", {}, theirs(payer))]);
    const short = amount - payments.reduce((sum, made) => sum + made.amount - made.refunded, 0);
    if (SETTLED.includes(state) && payments.every((made) => made.refunded === made.amount)) return verdict("quiet", t`Refunded`, figure(), h("p", {}, rich`to ${who}`));
    if (SETTLED.includes(state) && short > 0) return verdict("quiet", t`Paid`, figure(), h("p", {}, rich`by ${who}`), h("p", {}, t`${money(short)} of it has been given back.`));
    if (state === "paid") return verdict("good", t`Paid`, figure(), h("p", {}, rich`by ${who}`));
    if (state === "received") return verdict("quiet", t`Received`, figure(), h("p", {}, rich`from ${who}`), h("p", {}, ONLY_RECEIVED));
    if (may_be_paid) {
      // At a busy stall with one price this comes within seconds, while the customer is still scanning.
      return verdict("waiting", t`Cannot tell if it is paid`, figure(), state === "waiting" && !order_from && picture,
        state === "cancelled" && h("p", {}, h("strong", {}, t`This sale is cancelled.`)),
        h("p", {}, t`Before you ask again, look for this customer among today’s payments, or ask to see the payment on their handset.`));
    }
    if (state === "cancelled" && order_from) {
      return verdict("waiting", t`Cancelled, but it may still be paid`, figure(),
        h("p", {}, rich`${h("strong", {}, theirs(order_from))} had signed an order. Only they can try to stop it. If it is paid, it shows among today’s payments, where you can refund it.`));
    }
    if (state === "cancelled") return verdict("quiet", t`Cancelled, not paid`, figure());
    if (order_from) {
      return verdict("waiting", t`Order in hand, not\u00a0yet\u00a0paid`, figure(), h("p", {}, rich`from ${h("strong", {}, theirs(order_from))}`),
        h("p", {}, t`It is paid only if the witnesses sign. Until then it can still be refused or cancelled.`));
    }
    return h("div.verdict.waiting", {}, h("h2", {}, t`Not paid yet`), h("p.figure", {}, money(owed), owed < amount && h("small", {}, t` left of ${money(amount)}`)), picture,
      h("p", {}, customer ? [rich`Asked of ${theirs(customer)} by radio.`] : t`Scan this to pay.`));
  };
  const cancel = () => post(`/v1/sales/${id}/cancel`).then(wake);
  const drawChoices = ({ state, payments, order_from }) => [
    state === "waiting" && order_from && h("details.centred", {}, h("summary", {}, t`Show the code again`), picture),
    state === "waiting" && action(t`Cancel this sale`, cancel, ".danger"),
    SETTLED.includes(state) && !me.sellsOnly && payments.map((made) =>
      h("a.button.plain", { href: receiptLink(made.customer, made.seq) }, t`Receipt`, payments.length > 1 && t` for ${money(made.amount)}`)),
  ];
  return {
    title: t`Sale`,
    back: link("till"),
    tab: "till",
    body: [sign, notes, h("small.centred", {}, t`Sale ${number}`, server && [rich`, rung up on ${theirs(server)}`]), choices,
      h("div.footer", {}, h("a.button.large", { href: link("till"), autofocus: true }, t`Next customer`))],
    async refresh() {
      const now = await get(`/v1/sales/${id}`);
      if (now.owed !== asked) [picture, asked] = [await drawCode({ amount: now.owed, note, sale: number }), now.owed];
      show(sign, now, draw);
      show(notes, now, remarks);
      notes.hidden = !notes.childElementCount;
      show(choices, now, drawChoices);
    },
  };
}
