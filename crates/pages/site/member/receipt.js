// A payment that came in: its proof, and giving it back.

import { download, freshId, get, post } from "../shared/api.js";
import { action, field, form, h, show, theirs } from "../shared/dom.js";
import { money, readMoney } from "../shared/format.js";
import { listOf, rich, t } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { personRow, stateBadge, time, verdict } from "./me.js";
import { receiptLink, sumOf } from "./sale.js";

const MAY_BE_REFUNDED = t`This may have been refunded already: the handset has lost the record of some of your payments. Ask the customer, and pay them by name if it is still owed.`;
const NO_MORE_REFUNDS = t`This handset refunds no more of it. If you owe them more than that, pay only the difference, by name.`;

/** The till's line for a payment, which says what else has come for its sale. It is empty if the till has none. */
async function tillLine({ payer, seq }) {
  const { paid } = await get("/v1/till", { since_s: 0, search: payer });
  return paid.find((line) => line.customer === payer && line.seq === seq) ?? {};
}

const aboutSale = ({ for_sale, payments, owed, over, was_cancelled, refundable }) => for_sale != null && [
  h("p", {}, payments.length > 1 ? t`It is one of ${payments.length} payments for sale ${for_sale}, which come to ${money(sumOf(payments))}.` : t`It is for sale ${for_sale}.`),
  payments.length > 1 && h("ul.rows", { "aria-label": t`Payments for this sale` },
    payments.map((made) => personRow(receiptLink(made.customer, made.seq), made.customer, null, h("span.sum", {}, money(made.amount))))),
  owed > 0 && h("p.note.waiting", {}, t`${money(owed)} of that sale is not paid.`),
  over > 0 && h("p.note", {}, t`You hold ${money(over)} more than that sale’s price.`),
  was_cancelled && refundable > 0 && h("p.note.waiting", {}, t`That sale had been cancelled, or had lapsed. If they did not get the goods, refund it.`),
];

export async function receipt(which) {
  const { payer, seq, amount, signers, received_s, made_s, stamped_s, recovered, refund_of, note } = await get("/v1/receipt", which);
  const refunding = h("div.stack");
  const drawRefund = ({ refunds, refundable, refunded_elsewhere, may_be_refunded }) => [
    refunded_elsewhere > 0 && h("p.note", {}, t`${money(refunded_elsewhere)} was refunded from another handset.`),
    refunds.map((made) => h("a.card.row", { href: link("payment", { id: made.id }) }, h("span.grow", {}, t`Refund of ${money(made.amount)}`), stateBadge(made.state))),
    may_be_refunded ? h("p.note", {}, refunded_elsewhere > 0 ? NO_MORE_REFUNDS : MAY_BE_REFUNDED) : refundable > 0 && h("a.button.danger", { href: link("refund", which) }, t`Refund`),
  ];
  return {
    title: t`Receipt`,
    back: link("till"),
    tab: "till",
    body: [
      verdict(...(recovered ? ["quiet", t`An earlier payment`] : ["good", refund_of == null ? t`Paid to you` : t`Refunded to you`]), h("p.figure", {}, money(amount)),
        h("p", {}, rich`by ${h("strong", {}, theirs(payer))}`, recovered ? t`, from before this handset started. It is not in the day’s total.` : ` · ${time(made_s ?? received_s)}`),
        made_s == null && stamped_s != null && h("p", {}, t`It reached you late. Its certificate is dated ${time(stamped_s)}.`)),
      note && h("p.note.wraps", {}, theirs(note)),
      aboutSale(await tillLine({ payer, seq })),
      h("p.soft", {}, t`It is final. The witnesses at ${listOf(signers)} signed it.`),
      action(t`Save the receipt`, () => download(`receipt-${payer}-${seq}.json`, "/v1/receipt", which), ".plain"),
      h("small", {}, t`The saved file proves the payment. The steward can check it for anyone.`),
      refunding,
    ],
    refresh: async () => show(refunding, await get("/v1/receipt", which), drawRefund),
  };
}

/** The refund's id is put in the address, so neither a second tap nor a reload can make it again. */
export async function refund({ id: given, ...which }) {
  const id = Number(given ?? freshId());
  if (!given) go("refund", { ...which, id }, { replace: true });
  const { payer, seq, amount, refunds, refundable } = await get("/v1/receipt", which);
  if (refunds.some((made) => made.id === id)) go("payment", { id }, { replace: true });
  const { over = 0 } = await tillLine({ payer, seq });
  const submit = async (typed) => {
    await post("/v1/refunds", { id, payer, seq, amount: readMoney(typed.amount) });
    go("payment", { id }, { replace: true });
  };
  return {
    title: t`Refund`,
    back: link("receipt", which),
    tab: "till",
    body: given && form(submit,
      h("p", {}, rich`${h("strong", {}, theirs(payer))} paid you ${money(amount)}`, refundable < amount && t`, of which ${money(refundable)} is left to refund`,
        t`. A refund is a payment back to them, and cannot be undone.`),
      field(t`Amount to refund`, { name: "amount", class: "figure", inputmode: "decimal", value: money(Math.min(over || refundable, refundable)) },
        over > 0 && over < refundable && t`This is what came over the sale’s price.`),
      h("button.large", {}, t`Pay the refund`)),
  };
}
