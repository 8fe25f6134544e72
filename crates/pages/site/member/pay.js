// Paying, in three steps: who, how much, and are you sure. A stall's code leads straight to the last.

import { freshId, post, unanswered } from "../shared/api.js";
import { withCounter } from "../shared/counter.js";
import { field, form, h, theirs } from "../shared/dom.js";
import { duration, money, readMoney, shortNumber } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { directory } from "./directory.js";
import { avatar, me } from "./me.js";
import { paymentsTo } from "./paid.js";
import { paidByName, requestFor } from "./requests.js";
import { sumOf } from "./sale.js";
import { startOfFirstTry } from "./tries.js";

const OTHER_WAYS = { bills: t`Bills`, standing: t`Standing orders`, wages: t`Pay a sheet` };
const CLOSED = { withdrawn: t`They have withdrawn this request. Do not pay it.`, paid_by_others: t`Someone else has paid all of this request. Do not pay it.` };
const NOTE_BYTES_MAX = 200;
/** A payment like one made this lately is more likely a slip than a second purchase. */
const REPEAT_S = 10 * 60;
/** An answer that takes longer than this is explained. */
const PATIENCE_MS = 1000;

const greet = (payee) => h("div.person", {}, avatar(payee), h("h2", {}, theirs(payee)));

/** The request's id is in the address, so neither a second tap nor a reload can pay again. */
function toConfirm({ payee, amount, note, sale }, options) {
  const hundredths = readMoney(amount);
  if (!hundredths) throw new Error(`amount: ${t`enter what is to be paid`}`);
  if (payee === me.name) throw new Error(t`That is you. Go back, and pick whom to pay.`);
  go("confirm", { id: freshId(), payee, amount: hundredths, note, sale }, options);
}

export function pay({ payee, amount = "", note = "", sale, changing }) {
  if (!payee) {
    const { body, refresh } = directory(t`Who do you want to pay?`, ["paid", "texted"], (name) => link("pay", { payee: name }));
    const ways = Object.entries(OTHER_WAYS).map(([view, label]) => h("a.button.plain.small", { href: link(view) }, label));
    return { title: t`Pay`, body: [!me.isGuest && h("div.ways", {}, ways), body], refresh };
  }
  try {
    if (!changing) toConfirm({ payee, amount, note, sale }, { replace: true });
  } catch {
    // No amount came with the link, or no sound one, so the member types it.
  }
  return {
    title: t`Pay`,
    back: link("pay"),
    body: [greet(payee), form((typed) => toConfirm({ payee, sale, ...typed }),
      field(t`Amount`, { name: "amount", class: "figure", inputmode: "decimal", placeholder: "0.00", value: amount, autofocus: true },
        !me.isGuest && t`You have ${money(me.account.room)} left to spend.` + (sale ? t` A smaller amount leaves the rest of the sale unpaid.` : "")),
      withCounter(NOTE_BYTES_MAX, field(t`Note`, { name: "note", value: note, maxlength: NOTE_BYTES_MAX }, t`Optional. You and they see it, and nobody else.`)),
      h("button", {}, t`Continue`))],
  };
}

/** How many payments this order may be a repeat of, and the words that say so. */
async function repeatsOf({ id, payee, amount, sale }) {
  const { now_s } = me.account;
  const listed = (await paymentsTo(payee)).reverse();
  // The handset lists a payment only once it has taken it, which can wait for a relay's answer.
  const sent = unanswered("/v1/payments").filter((it) => it.payee === payee && listed.every((made) => made.id !== it.id));
  const others = [...sent.map((it) => ({ ...it, state: "pending" })), ...listed].filter((made) => made.id !== id);
  const twins = others.filter((made) => made.amount === amount &&
    (made.state === "pending" || (["completed", "unreceipted"].includes(made.state) && (now_s - made.keyed_s < REPEAT_S || (sale != null && made.sale === sale)))));
  const forSale = others.filter((made) => sale != null && made.sale === sale && !["refused", "released"].includes(made.state));
  const count = new Set([...twins, ...forSale]).size;
  if (twins[0]?.state === "pending") return { count, words: t`The same payment is already pending. If you go on, you pay twice.` };
  if (twins[0]) return { count, words: t`You paid them the same amount ${duration(now_s - twins[0].keyed_s)} ago. If you go on, you pay again.` };
  return { count, words: count ? t`You have already put ${money(sumOf(forSale))} towards this sale. The till shows what is left to pay.` : "" };
}

/** What may have settled the request that this order pays, other than the member's own payments for it. */
function doubtOf({ amount }, request) {
  if (!request || request.lapsed) return "";
  if (request.paid_by_name_s != null) return paidByName(request.paid_by_name_s);
  return request.owed > 0 && request.owed < amount ? t`Only ${money(request.owed)} of this request is left to pay.` : "";
}

export async function confirm(values) {
  const sale = values.sale ? Number(values.sale) : null;
  const order = { id: Number(values.id), payee: values.payee ?? "", amount: Number(values.amount), note: values.note ?? "", sale };
  const { id, payee, amount, note } = order;
  const { room, checked, frozen } = me.account;
  if ((await paymentsTo(payee)).some((made) => made.id === id)) go("payment", { id }, { replace: true });
  const warning = h("p.note.waiting");
  let warned = { count: 0, doubt: "" };
  /** Returns whether there is something that the member has yet to be warned of. */
  const refresh = async () => {
    const [{ count, words }, request] = await Promise.all([repeatsOf(order), requestFor(payee, sale)]);
    const [closed, doubt] = [CLOSED[request?.closed], doubtOf(order, request)];
    const all = closed ?? [doubt, words].filter(Boolean).join(" ");
    Object.assign(warning, { hidden: !all, textContent: all });
    paying.hidden = Boolean(closed);
    const isNews = paying.hidden || count > warned.count || (doubt !== "" && doubt !== warned.doubt);
    warned = { count, doubt };
    return isNews;
  };

  const wait = h("p.note.waiting", { hidden: true }, t`Please wait. The handset may be asking a relay for news from the steward, which takes up to 20 seconds.`);
  const submit = async () => {
    if (await refresh()) throw new Error(t`Nothing was paid by that tap, since another payment has just been made. Read the note above.`);
    const timer = setTimeout(() => (wait.hidden = false), PATIENCE_MS);
    try {
      await post("/v1/payments", { ...order, start: await startOfFirstTry("tries", id) });
    } finally {
      clearTimeout(timer);
      wait.hidden = true;
    }
    go("payment", { id }, { replace: true });
  };
  const paying = form(submit, h("button.large", {}, t`Pay ${money(amount)}`));
  const back = link("pay", { payee, amount: money(amount), note, sale, changing: 1 });
  return {
    title: t`Check and pay`,
    back,
    tab: "pay",
    refresh,
    body: [
      h("div.card.centred", {}, h("span.soft", {}, t`You are paying`), h("p.figure", {}, money(amount)), greet(payee), note && h("p", {}, theirs(note)),
        sale != null && h("small", {}, rich`Sale ${h("bdi", {}, shortNumber(sale))}`)),
      warning,
      frozen && h("p.note.bad", {}, t`The steward has frozen your key, so this will probably be refused. Ask them to thaw it, or to move your account to a new one.`),
      checked && !frozen && amount > room && h("p.note.waiting", {}, t`That is more than the ${money(room)} that you have left, so it will probably be refused.`),
      paying,
      wait,
      h("a.button.plain", { href: back }, t`Change`),
      h("small", {}, t`Once it is paid, only they can give it back.`),
    ],
  };
}
