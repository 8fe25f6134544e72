// A payment that came in: its proof, and giving it back.

import { download, freshId, get, post } from "../shared/api.js";
import { action, field, form, h, show, theirs } from "../shared/dom.js";
import { money, readMoney } from "../shared/format.js";
import { go, link } from "../shared/shell.js";
import { me, stateBadge, time, verdict } from "./me.js";
import { sumOf } from "./sale.js";

const MAY_BE_REFUNDED = "This may have been refunded already: the handset has lost the record of some of your payments. Ask the customer, and pay them by name if it is still owed.";

export async function receipt(which) {
  const { payer, seq, amount, signers, received_s, made_s, recovered, refund_of, note } = await get("/v1/receipt", which);
  const refunding = h("div.stack");
  const drawRefund = ({ refunds, refundable, may_be_refunded }) => [
    amount > refundable + sumOf(refunds) && refund_of == null && payer !== me.name &&
      h("p.note", {}, `${money(amount - refundable - sumOf(refunds))} was refunded from another handset.`),
    refunds.map((made) => h("a.card.row", { href: link("payment", { id: made.id }) }, h("span.grow", {}, `Refund of ${money(made.amount)}`), stateBadge(made.state))),
    may_be_refunded ? h("p.note", {}, MAY_BE_REFUNDED) : refundable > 0 && h("a.button.danger", { href: link("refund", which) }, "Refund"),
  ];
  return {
    title: "Receipt",
    back: link("till"),
    tab: "till",
    body: [
      verdict(...(recovered ? ["quiet", "An earlier payment"] : ["good", refund_of == null ? "Paid to you" : "Refunded to you"]), h("p.figure", {}, money(amount)),
        h("p", {}, "by ", h("strong", {}, theirs(payer)), recovered ? ", from before this handset started. It is not in the day’s total." : ` · ${time(made_s ?? received_s)}`)),
      note && h("p.note.wraps", {}, theirs(note)),
      h("p.soft", {}, `It is final. The witnesses at ${new Intl.ListFormat("en").format(signers)} signed it.`),
      action("Save the receipt", () => download(`receipt-${payer}-${seq}.json`, "/v1/receipt", which), ".plain"),
      h("small", {}, "Anyone can check the saved file with “harrow verify”, without a radio."),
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
  const submit = async (typed) => {
    await post("/v1/refunds", { id, payer, seq, amount: readMoney(typed.amount) });
    go("payment", { id }, { replace: true });
  };
  return {
    title: "Refund",
    back: link("receipt", which),
    tab: "till",
    body: given && form(submit,
      h("p", {}, h("strong", {}, theirs(payer)), ` paid you ${money(amount)}`, refundable < amount && `, of which ${money(refundable)} is left to refund`,
        ". A refund is a payment back to them, and cannot be undone."),
      field("Amount to refund", { name: "amount", class: "figure", inputmode: "decimal", value: money(refundable) }),
      h("button.large", {}, "Pay the refund")),
  };
}
