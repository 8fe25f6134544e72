// How one payment stands. Only the payee's own receipt turns it green.

import { find, get, post, withQuery } from "../shared/api.js";
import { action, h, show, theirs } from "../shared/dom.js";
import { duration, money } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";
import { link, wake } from "../shared/shell.js";
import { me, saleNumber, time, verdict } from "./me.js";
import { TOO_BUSY, rollCall } from "./witnesses.js";

const WHY = {
  in_line: t`It is in line behind an earlier payment of yours.`,
  market: t`The market has more payments than the radios can carry. This one will go by itself, perhaps hours from now.`,
  funds: t`The handset is asking the witnesses how much you have.`,
  terms: t`It will probably be refused: by what this handset knows, your limit, a freeze or someone’s leaving the exchange stands in its way. The handset must first ask your witnesses whether that has changed, and at a busy market that can wait for hours. If you settle up some other way, cancel this, or it may yet be paid.`,
  witnesses: t`It is waiting for five of your seven witnesses to sign. They are the nearby relays that keep your account.`,
  unlocking: t`The handset is asking your witnesses what they have signed so far.`,
  steward: t`Someone who had your key has split your witnesses between two payments. Nothing can be paid or cancelled until the steward moves your account to a new key.`,
  confirmation: t`Your account has been used without this handset, or since its backup was made, so you may have paid this already. Look at your statement or ask the payee, and then choose. Nothing happens until you do.`,
  receipt: t`The witnesses have signed, so the money is theirs and it can no longer be cancelled. It is waiting for the payee to confirm.`,
};

const VERDICTS = {
  pending: ["waiting", t`Pending, not paid yet`],
  completed: ["good", t`Paid`, t`They have confirmed it.`],
  refused: ["bad", t`Refused, not paid`, t`You did not have that much left to spend, your key was frozen, or one of you is leaving the exchange or has left. No money has moved. If a second try is refused too, ask the steward.`],
  released: ["quiet", t`Cancelled, not paid`, t`It was stopped in time. No money has moved.`],
  lapsed: ["quiet", t`Too old to trace`, t`It came back with an old backup, was caught in a deadlock, or may repeat an earlier payment, and will not be paid now. Ask the payee whether it was paid then.`],
  unreceipted: ["quiet", t`Paid, not confirmed`, t`The witnesses signed it and the money has moved, but they left the exchange without confirming it.`],
};

const SIGNED = ["waiting", t`Pending, not confirmed yet`];
const HELD = ["waiting", t`Held: do you still want to pay?`];
const REFUNDED = ["waiting", t`Held: refunded already`];
const FROZEN = t`The steward has frozen your key. No money has moved. Ask them to thaw it, or to move your account to a new one.`;
const WAS_FROZEN = t`Your key was frozen then, and no longer is. No money has moved.`;
const LEAVING = t`One of you was leaving the exchange, or had left. No money has moved.`;
const NOT_CANCELLED = t`It could not be cancelled, and the money is theirs: enough of your witnesses had voted that it had to be finished. Do not pay it again some other way. Only they can give it back.`;
const CANCELLING = {
  sure: t`You have asked to cancel, and it will not be paid.`,
  unsure: t`You have asked to cancel. It stays pending until the witnesses answer, and may still be paid, so do not settle up some other way yet.`,
};
const BEFORE_CANCELLING = {
  sure: t`Your handset has not signed it yet, so cancelling is sure to work.`,
  unsure: t`Your handset has signed it, so cancelling may fail, even if your witnesses seem out of reach. Wait for “Cancelled” before you settle up some other way.`,
};
const SAID_UNPAID = t`It came back with an old backup, and will not be paid now. The payee’s handset says that it was not paid then either, but nothing else can show that: look at your balance before you pay again.`;
const TAKEN_OVER = t`Another handset of yours was used while this was pending, and you may have paid from that. So this handset stopped it, and no money has moved. Pay again if it is still owed.`;

/** Past this, and past a few times the usual wait, something is probably in the way. */
const OVERDUE_S = 120;
const OVERDUE_TIMES = 3;

const isOverdue = ({ keyed_s }) => me.account.now_s - keyed_s >= Math.max(OVERDUE_S, OVERDUE_TIMES * me.account.usual_wait_s);
export const isFinal = ({ release, state }) => release === "impossible" || ["completed", "unreceipted"].includes(state);

function outlook(made) {
  const { now_s, usual_wait_s, radio_answering, hears_relay } = me.account;
  const waited = now_s - made.keyed_s;
  const usual = usual_wait_s == null ? t`It usually takes under two minutes.` : t`Lately it has taken about ${duration(usual_wait_s)}.`;
  if (!radio_answering) return t`The radio is not answering. Check that it is plugged in. If it is, the handset’s log says what else to check.`;
  if (!hears_relay) return t`Your handset hears no relay. Take it outdoors, or nearer to one. It keeps trying, so do not pay again.`;
  if (!isOverdue(made)) return t`${duration(waited)} so far. ${usual}`;
  const cause = isFinal(made) ? t`Their handset has not confirmed it yet: it may be off, or out of reach.` : t`Your witnesses are not answering: they may be busy, down or out of reach.`;
  return t`${duration(waited)} so far. ${usual} ${cause} The handset keeps trying, so do not pay again.`;
}

/** Why it was refused, as things stood then. */
function obstacle({ refused_for, left_then }) {
  if (refused_for !== "funds") return { frozen: me.account.frozen ? FROZEN : WAS_FROZEN, leaving: LEAVING }[refused_for];
  const cause = left_then === null ? t`That was more than you had left to spend.` : t`That was more than the ${money(left_then)} that you had left to spend.`;
  return t`${cause} No money has moved. Pay less, or ask the steward for a higher limit.`;
}

/** For a refund that is held: what another handset has given back of the same payment. */
async function refundedElsewhere({ waiting, payee, refund_of }) {
  if (waiting !== "confirmation" || refund_of == null) return 0;
  return (await find(withQuery("/v1/receipt", { payer: payee, seq: refund_of })))?.refunded_elsewhere ?? 0;
}

export function payment({ id }) {
  const [sign, clock, choices] = [h("div", { role: "status" }), h("p.soft.centred"), h("div.stack")];
  const release = () => post(`/v1/payments/${id}/release`).then(wake);
  const confirm = () => post(`/v1/payments/${id}/confirm`).then(wake);
  const witnesses = h("div.stack", { role: "status" });
  // What was found before the payment was made says nothing of it.
  const drawWitnesses = ([found, keyed_s]) => found && [
    found.called_s > keyed_s && h("p.note", {}, theirs(rollCall(found)), !found.calling && t` They were called at ${time(found.called_s)}.`),
    found.too_busy && h("p.note", {}, TOO_BUSY),
    found.may_call && action(t`Find out which are down`, () => post("/v1/witnesses/call").then(wake), ".plain"),
  ];
  const drawSign = (made) => {
    const { payee, amount, note, state, waiting, said_unpaid, taken_over } = made;
    const [tone, heading, usual = WHY[waiting]] = { receipt: SIGNED, confirmation: made.elsewhere > 0 ? REFUNDED : HELD }[waiting] ?? VERDICTS[state];
    const why = made.elsewhere > 0 ? t`${money(made.elsewhere)} of their payment was refunded from another handset, so this refund will not be paid. Cancel it, and do not give that back a second time.`
      : state === "refused" ? obstacle(made) ?? usual : taken_over ? TAKEN_OVER : said_unpaid ? SAID_UNPAID : usual;
    return verdict(tone, heading, amount != null && h("p.figure", {}, money(amount)), h("p", {}, rich`to ${h("strong", {}, theirs(payee))}`, note && [" · ", theirs(note)]), saleNumber(made.sale), h("p", {}, why));
  };
  const drawChoices = ([chance, isAsked, isTooLate, isHeld, isRefund, isRefunded]) => [
    isHeld && !isRefunded && action(me.account.stood_down ? t`Take my account back and pay it` : t`It is still owed: pay it`, confirm),
    isAsked && isTooLate && h("p.note.waiting", {}, NOT_CANCELLED),
    chance in CANCELLING && (isAsked
      ? h("p.note", {}, CANCELLING[chance])
      : [action(chance === "sure" || isHeld ? t`Cancel it` : t`Try to cancel`, release, ".danger"), h("small", {}, BEFORE_CANCELLING[chance])]),
    isRefund && h("a.button.plain", { href: link("till") }, t`Back to the till`),
    h("a.button.plain", { href: link("home") }, t`Back to home`),
  ];
  return {
    title: t`Payment`,
    back: link("home"),
    tab: "home",
    body: [sign, clock, witnesses, choices, h("a.centred", { href: link("meanings") }, t`What the words mean`)],
    async refresh() {
      const made = await find(`/v1/payments/${Number(id) || 0}`);
      if (!made) return show(sign, null, () => h("p.note", {}, t`This handset has no record of that payment.`));
      const elsewhere = await refundedElsewhere(made);
      show(sign, { ...made, elsewhere }, drawSign);
      const isUnderWay = made.waiting && !["steward", "confirmation"].includes(made.waiting);
      clock.textContent = isUnderWay ? outlook(made) : t`Made at ${time(made.keyed_s)}`;
      const { radio_answering, hears_relay } = me.account;
      const doubtsWitnesses = isUnderWay && !isFinal(made) && isOverdue(made) && radio_answering && hears_relay;
      show(witnesses, [doubtsWitnesses && await get("/v1/witnesses"), made.keyed_s], drawWitnesses);
      show(choices, [made.release, made.release_asked, isFinal(made), made.waiting === "confirmation", made.refund_of != null, elsewhere > 0], drawChoices);
    },
  };
}
