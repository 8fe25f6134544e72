// @ts-check
// The deputy's part in closing the account of a member who has died or vanished.

import { post } from "../shared/api.js";
import { largeCode } from "../shared/code.js";
import { field, form, h } from "../shared/dom.js";
import { readMoney } from "../shared/format.js";
import { t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";

export function consent() {
  const step = h("div.stack");
  /** @param {Record<string, string>} typed */
  async function submit({ member, heir, amount }) {
    const { code } = await post("/v1/succession/consent", { member: member.trim(), heir: heir.trim(), amount: readMoney(amount) });
    step.replaceChildren(h("h2", {}, t`Show this code to the steward`), largeCode(code, t`Your code`));
  }
  step.append(
    h("p", {}, t`The balance of a member who has died or vanished goes to another only if you and the steward both sign. Make sure of it yourself first.`),
    form(submit,
      field(t`Whose account?`, { name: "member" }),
      field(t`Their balance`, { name: "amount", inputmode: "decimal" }, t`Read it on the steward’s own page.`),
      field(t`Who gets it?`, { name: "heir" }),
      h("button.danger", {}, t`Sign it`)));
  return { title: t`Close an account`, back: link("more"), tab: "more", body: step };
}
