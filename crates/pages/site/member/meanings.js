// @ts-check
// The few words of the exchange's own that a member meets.

import { h } from "../shared/dom.js";
import { t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";

const MEANINGS = {
  [t`Balance`]: t`What you have been paid, less what you have paid. It may go below zero, down to your limit.`,
  [t`Relay`]: t`A radio on a roof, which passes texts and payments on.`,
  [t`Witnesses`]: t`The seven relays near your home that keep your account. A payment is made once five of them have signed it.`,
  [t`Pending`]: t`On its way. Your handset keeps trying by itself, so do not pay again.`,
  [t`Held`]: t`Your handset cannot tell whether you have paid this already, so it waits for your word.`,
  [t`Cancelled`]: t`You stopped it in time, and no money moved.`,
  [t`Refused`]: t`It was not allowed, most often for want of funds, and no money moved.`,
  [t`Steward`]: t`The member who runs the exchange: they admit people, and set limits.`,
  [t`Frozen`]: t`The steward has stopped an account from paying, as after a theft. It can still be paid.`,
  [t`Leaving`]: t`A member has told the steward that they are giving up their account. They can then neither pay nor be paid.`,
  [t`Charter`]: t`The steward’s list of members and relays. A new handset may need today’s, as a file.`,
};

export const meanings = () => ({
  title: t`What the words mean`,
  back: link("more"),
  tab: "more",
  body: h("dl.card", { tabindex: 0 }, Object.entries(MEANINGS).map(([word, meaning]) => h("div", {}, h("dt", {}, h("strong", {}, word)), h("dd", {}, meaning)))),
});
