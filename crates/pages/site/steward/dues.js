// @ts-check
// Dues: telling the members of them, and seeing who owes.

import { get, post } from "../shared/api.js";
import { action, choice, field, form, h, sentence, theirs } from "../shared/dom.js";
import { dateOf, money, monthAt, monthCount, monthsUntil, readMoney } from "../shared/format.js";
import { plural } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { desk } from "./desk.js";
import { accountList } from "./report.js";

/** @typedef {{ member: string, owes: number, overdue: number, may_have_paid: boolean }} Debtor */

/** The desk keeps no terms of dues, so this phone remembers the last. */
const KEPT = "dues";

/** @param {{ as_of: string, collected: number, paid_up: number, owing: Debtor[], notice: string }} dues */
const outcome = ({ as_of, collected, paid_up, owing, notice }) => [
  h("section.card", { "aria-label": "Collected" }, h("span.soft", {}, "Collected"), h("p.figure", {}, money(collected)),
    h("small", {}, `As of the audit of ${as_of}, with ${plural(paid_up, "member")} paid up.`)),
  accountList("Owing", "This month’s are counted. They come in over the whole month.", owing.map(({ member, owes, overdue, may_have_paid }) => ({
    member, sum: owes, remark: (overdue ? `${money(overdue)} overdue` : "Only this month’s") + (may_have_paid ? ", unless they paid while no audit was made" : ""),
  }))),
  h("section.card", {}, h("p", {}, theirs(notice)), h("small", {}, "Each member gets this notice, with a button that sets up their standing order."),
    action("Tell the members", () => post("/v1/steward/notice", { village: null, body: notice }).then(() => go("notices")), ".plain")),
];

/** @param {Record<string, string>} values */
export async function dues(values) {
  const terms = values.payee ? values : JSON.parse(localStorage.getItem(KEPT) ?? "{}");
  /** @param {Record<string, string>} typed */
  async function submit({ payee, amount, first_month }) {
    const wanted = { payee: payee.trim(), amount: readMoney(amount), first_month };
    await get("/v1/steward/dues", wanted);
    localStorage.setItem(KEPT, JSON.stringify(wanted));
    go("dues", wanted, { replace: true });
  }
  const [next, past] = [monthAt(monthCount(dateOf(desk.now_s, desk.clock)) + 1), monthsUntil(desk.now_s, desk.clock)];
  const asking = form(submit,
    field("Paid to", { name: "payee", value: terms.payee }, "Every payment to this member counts, so keep an account for dues alone."),
    h("div.pair", {}, field("Each month", { name: "amount", inputmode: "decimal", value: terms.amount && money(Number(terms.amount)) }),
      choice("From", "first_month", [next, ...past], terms.first_month ?? past[0][0])),
    h("button", {}, "Show who owes"));
  const found = terms.payee && await get("/v1/steward/dues", terms).then(outcome, (refusal) => (refusal.status === 422 ? h("p.problem", {}, sentence(refusal)) : Promise.reject(refusal)));
  return { title: "Dues", back: link("audit"), tab: "audit", body: [asking, found] };
}
