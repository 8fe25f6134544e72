// "I lost my handset": what to do, and watching the new one catch up.

import { badge, h, show } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { rich, t } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { me } from "./me.js";

export const lost = () => ({
  title: t`I lost my handset`,
  back: link("more"),
  tab: "more",
  body: [
    h("p.note", {}, t`Your balance is kept by the witnesses, and is not lost with a handset.`),
    h("ol.steps", {},
      h("li", {}, rich`${h("strong", {}, t`If it may have been stolen,`)} ask the steward to freeze your key now.`),
      h("li", {}, rich`${h("strong", {}, t`Get a blank handset`)} from the steward, and switch it on.`),
      h("li", {}, rich`${h("strong", {}, t`If you joined after the founding, or have had a new key,`)} also ask the steward for today’s charter. It is a file, which you give to the blank handset under “The steward gave me a file”.`),
      h("li", {}, rich`${h("strong", {}, t`Type your recovery words`)} into it. Whoever shared the old one does the same, then or later.`),
      h("li", {}, rich`${h("strong", {}, t`Wait a few minutes.`)} It finds your balance, and ends any payment that was half done. Do not make that payment again until then.`)),
    h("a.button.plain", { href: link("more") }, t`Close`),
  ],
});

export function recovering() {
  const sign = h("div.stack", { role: "status" });
  const draw = ([isDone, balance]) => isDone
    ? [h("h2", {}, t`Your account is ready`),
        h("div.card", {}, h("span.soft", {}, t`Balance`), h("p.figure", {}, money(balance))),
        h("p", {}, t`If a payment was half done on an old handset, it has now been paid or cancelled, and this balance says which.`),
        h("p", {}, rich`If you had ${h("a", { href: link("standing") }, t`standing orders`)}, look at them: they come back only with a backup.`)]
    : [h("h2", {}, t`Catching up`),
        h("p", {}, t`The handset is asking the witnesses for your balance, and ending any payment that was half done. It takes a few minutes, and goes on if you leave this page.`),
        h("p", {}, badge("waiting", t`Asking the witnesses`))];
  return {
    title: t`A new handset`,
    tab: "home",
    body: [sign, h("a.button.plain", { href: link("home") }, t`Go to home`)],
    refresh: () => show(sign, [me.account.checked && !me.account.pending, me.account.balance], draw),
  };
}
