// One sale: its code, or its request by radio, until it is paid.

import { get, post } from "../shared/api.js";
import { qr } from "../shared/code.js";
import { action, field, form, h, show, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { go, link, wake } from "../shared/shell.js";
import { directory } from "./directory.js";
import { me, verdict } from "./me.js";

async function drawCode(price) {
  const made = await get("/v1/code", price);
  // A page that frames this one, as the demo does, has no camera to read the code with.
  if (parent !== window) parent.postMessage({ code: made.link }, "*");
  return qr(made);
}

export const code = async () => ({
  title: "My stall’s code",
  back: link("till"),
  tab: "till",
  body: h("div.card.centred", {}, h("h2", {}, "Pay ", theirs(me.name)), await drawCode({}), h("p", {}, "Scan it, and type the amount yourself.")),
});

export function ask({ id, amount, customer }) {
  const price = money(Number(amount));
  if (!customer) {
    const names = directory("Who is the customer?", ["customers", "texted"], (name) => link("ask", { id, amount, customer: name }));
    return { title: `Ask for ${price}`, back: link("till"), tab: "till", ...names };
  }
  const send = async ({ note }) => {
    await post("/v1/sales", { id: Number(id), amount: Number(amount), customer, note });
    go("till");
  };
  return {
    title: `Ask for ${price}`,
    back: link("ask", { id, amount }),
    tab: "till",
    body: form(send,
      h("p", {}, h("strong", {}, theirs(customer)), ` will get a text with a button to pay ${price}.`),
      field("What is it for?", { name: "note", maxlength: 100, autofocus: true }, "Optional."),
      h("button.large", {}, "Send the request")),
  };
}

export async function sale({ id }) {
  const { amount, note, number } = await get(`/v1/sales/${id}`);
  const picture = await drawCode({ amount, note, sale: number });
  const [sign, choices] = [h("div", { role: "status" }), h("div.stack")];
  const figure = () => h("p.figure", {}, money(amount));
  const draw = ({ state, customer, order_from, may_be_paid }) => {
    if (state === "paid") return verdict("good", "Paid", figure(), h("p", {}, "by ", h("strong", {}, theirs(customer))));
    if (may_be_paid) {
      // At a busy stall with one price this comes within seconds, while the customer is still scanning.
      return verdict("waiting", "Cannot tell if it is paid", figure(), state === "waiting" && !order_from && picture,
        h("p", {}, "Before you ask again, look for this customer among today’s payments, or ask to see the payment on their handset."));
    }
    if (state === "cancelled") return verdict("quiet", "Cancelled, not paid", figure());
    if (order_from) {
      return verdict("waiting", "Order in hand, not\u00a0yet\u00a0paid", figure(), h("p", {}, "from ", h("strong", {}, theirs(order_from))),
        h("p", {}, "It is paid once the witnesses have signed. Until then it can still be refused or cancelled."));
    }
    return h("div.verdict.waiting", {}, h("h2", {}, "Not paid yet"), figure(), picture,
      h("p", {}, customer ? ["Asked of ", theirs(customer), " by radio."] : "Scan this to pay."));
  };
  const cancel = () => post(`/v1/sales/${id}/cancel`).then(wake);
  const drawChoices = ({ state, customer, seq, order_from }) => [
    state === "waiting" && order_from && h("details.centred", {}, h("summary", {}, "Show the code again"), picture),
    state === "waiting" && action("Cancel this sale", cancel, ".danger"),
    state === "paid" && h("a.button.plain", { href: link("receipt", { payer: customer, seq }) }, "Receipt"),
  ];
  return {
    title: "Sale",
    back: link("till"),
    tab: "till",
    body: [sign, h("a.button.large", { href: link("till"), autofocus: true }, "Next customer"), choices],
    async refresh() {
      const now = await get(`/v1/sales/${id}`);
      show(sign, now, draw);
      show(choices, now, drawChoices);
    },
  };
}
