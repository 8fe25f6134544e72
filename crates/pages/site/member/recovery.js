// "I lost my handset": what to do, and watching the new one catch up.

import { badge, h, show } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { link } from "../shared/shell.js";
import { me } from "./me.js";

export const lost = () => ({
  title: "I lost my handset",
  back: link("more"),
  tab: "more",
  body: [
    h("p.note", {}, "Your balance is kept by the witnesses, and is not lost with a handset."),
    h("ol.steps", {},
      h("li", {}, h("strong", {}, "If it may have been stolen,"), " ask the steward to freeze your key now."),
      h("li", {}, h("strong", {}, "Get a blank handset"), " from the steward, and switch it on."),
      h("li", {}, h("strong", {}, "If you joined after the founding, or have had a new key,"), " also ask the steward for today’s charter. It is a file, which you give to the blank handset under “The steward gave me a file”."),
      h("li", {}, h("strong", {}, "Type your recovery words"), " into it. Whoever shared the old one does the same, then or later."),
      h("li", {}, h("strong", {}, "Wait a few minutes."), " It finds your balance, and ends any payment that was half done. Do not make that payment again until then.")),
    h("a.button.plain", { href: link("more") }, "Close"),
  ],
});

export function recovering() {
  const sign = h("div.stack", { role: "status" });
  const draw = ([isDone, balance]) => isDone
    ? [h("h2", {}, "Your account is ready"),
        h("div.card", {}, h("span.soft", {}, "Balance"), h("p.figure", {}, money(balance))),
        h("p", {}, "If a payment was half done on an old handset, it has now been paid or cancelled, and this balance says which."),
        h("p", {}, "If you had ", h("a", { href: link("standing") }, "standing orders"), ", look at them: they come back only with a backup.")]
    : [h("h2", {}, "Catching up"),
        h("p", {}, "The handset is asking the witnesses for your balance, and ending any payment that was half done. It takes a few minutes, and goes on if you leave this page."),
        h("p", {}, badge("waiting", "Asking the witnesses"))];
  return {
    title: "A new handset",
    tab: "home",
    body: [sign, h("a.button.plain", { href: link("home") }, "Go to home")],
    refresh: () => show(sign, [me.account.checked && !me.account.pending, me.account.balance], draw),
  };
}
