// @ts-check
// Bills, which stay until they are paid or withdrawn.

import { freshId, get, post } from "../shared/api.js";
import { action, field, form, h, showEach, theirs } from "../shared/dom.js";
import { money, readMoney } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";
import { go, link, wake } from "../shared/shell.js";
import { directory } from "./directory.js";
import { personRow, time } from "./me.js";
import { paidByName } from "./requests.js";
import { startOfFirstTry } from "./tries.js";

/**
 * @typedef {{ payee: string, sale: number, owed: number, note: string, at_s: number, paid_by_name_s: number | null }} Bill
 * @typedef {{ id: number, customer: string, amount: number, owed: number, note: string, at_s: number, may_be_paid: boolean, order_from: string | null }} Sent
 */

/** @param {Bill} bill */
const toPay = ({ payee, sale, owed, note, at_s, paid_by_name_s }) =>
  personRow(link("pay", { payee, amount: money(owed), note, sale }), payee,
    [time(at_s), note && [" · ", theirs(note)], paid_by_name_s != null && [" · ", h("span.undelivered", {}, paidByName(paid_by_name_s))]],
    h("span.sum", {}, t`Pay ${money(owed)}`));

/** @param {Bill} bill */
const toDismiss = ({ payee, sale, owed, note }) =>
  h("li", {}, h("div.row", {},
    h("div.grow", {}, h("strong", {}, theirs(payee)), h("span.sum", {}, money(owed)), note && h("small.wraps", {}, theirs(note))),
    h("div.end", {}, action(t`Take it off`, () => post("/v1/bills/dismiss", { payee, sale }).then(wake), ".danger.small"))));

/** @param {Sent} bill */
const sentRow = ({ id, customer, amount, owed, note, at_s, may_be_paid, order_from }) =>
  h("li", {}, h("div.row", {},
    h("div.grow", {}, h("strong", {}, theirs(customer)), h("span.sum", {}, money(owed), owed < amount && t` of ${money(amount)}`),
      h("small.wraps", {}, time(at_s), note && [" · ", theirs(note)], may_be_paid ? t` · may be paid: look in your statement` : order_from && t` · a payment is on its way`)),
    h("div.end", {}, action(t`Withdraw`, () => post(`/v1/sales/${id}/cancel`).then(wake), ".danger.small"))));

export function bills() {
  const owed = h("ul.rows.statement", { "aria-label": t`To pay`, "data-empty": t`You have no bill to pay.` });
  const unwanted = h("ul.rows");
  const dismissing = h("details", {}, h("summary", {}, t`A bill that you do not owe`),
    h("div.stack", {}, h("p", {}, t`Ask its sender to withdraw it. If you take it off this list yourself, they are not told.`), unwanted));
  const sent = h("ul.rows", { "aria-label": t`Sent`, "data-empty": t`None is waiting.` });
  return {
    title: t`Bills`,
    back: link("pay"),
    tab: "pay",
    body: [h("h2", {}, t`To pay`), owed, dismissing, h("h2", {}, t`Sent, and not paid`), sent, h("a.button", { href: link("bill") }, t`Send a bill`)],
    async refresh() {
      const found = await get("/v1/bills");
      showEach(owed, found.to_pay, toPay);
      showEach(unwanted, found.to_pay, toDismiss);
      dismissing.hidden = found.to_pay.length === 0;
      showEach(sent, found.sent, sentRow);
    },
  };
}

/**
 * The bill's id is in the address, so neither a second tap nor a reload can send it again.
 * @param {{ id?: string, customer?: string }} values
 */
export function bill({ id, customer }) {
  const frame = { title: t`Send a bill`, back: link("bills"), tab: "pay" };
  if (!id || !customer) {
    const fresh = freshId();
    return { ...frame, ...directory(t`Who is to pay it?`, ["customers", "texted"], (/** @type {string} */ name) => link("bill", { id: fresh, customer: name })) };
  }
  const send = async (/** @type {Record<string, string>} */ { amount, note }) => {
    await post("/v1/bills", { id: Number(id), customer, amount: readMoney(amount), note, start: await startOfFirstTry("sale tries", id) });
    go("bills", {}, { replace: true });
  };
  return {
    ...frame,
    body: form(send,
      h("p", {}, rich`${h("strong", {}, theirs(customer))} will get a text with a button to pay it. It stays until it is paid, or you withdraw it.`),
      field(t`Amount`, { name: "amount", class: "figure", inputmode: "decimal", placeholder: "0.00", autofocus: true }),
      field(t`What is it for?`, { name: "note", maxlength: 100 }),
      h("button.large", {}, t`Send the bill`)),
  };
}
