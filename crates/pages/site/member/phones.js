// The phones that are this handset's screen: pairing this one, inviting another, and unpairing.

import { freshId, get, post } from "../shared/api.js";
import { qr } from "../shared/code.js";
import { action, choice, field, form, h, show, theirs } from "../shared/dom.js";
import { duration } from "../shared/format.js";
import { dateLocales, rich, t } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { wordsField } from "../shared/words.js";

const DATE = new Intl.DateTimeFormat(dateLocales(), { dateStyle: "medium" });

/** A pairing code leads to `#pair=…`. */
export const scannedCode = () => location.hash.match(/^#pair=(\w+)$/)?.[1];

/** The address is left alone, so that a stall's code still leads on to its payment. */
export function unpaired() {
  const code = scannedCode();
  const submit = async (typed) => {
    sessionStorage.pairingId ??= freshId();
    await post("/v1/pair", { code, id: Number(sessionStorage.pairingId), ...typed });
    sessionStorage.clear();
    if (code) history.replaceState(null, "", "/");
    location.reload();
  };
  const name = field(t`Name of this phone`, { name: "name", maxlength: 40, autofocus: Boolean(code) }, t`Such as “Ada’s phone”, to tell it from the others.`);
  if (code) {
    return {
      title: t`Pair this phone`,
      body: [h("p", {}, t`It will be the handset’s screen, until someone unpairs it.`), form(submit, name, h("button.large", {}, t`Pair`)),
        h("a", { href: "/" }, t`The code does not work`)],
    };
  }
  const lost = h("div.stack", {}, h("button.plain", { onclick: askWords }, t`I have no code`));
  function askWords() {
    lost.replaceChildren(form(submit,
      h("p.note.waiting", {}, t`Type your recovery words only if the phone is on your own handset’s Wi-Fi.`),
      wordsField(t`Recovery words`), name, h("button", {}, t`Pair`)));
    lost.querySelector("textarea").focus();
  }
  return {
    title: t`Not paired`,
    body: [
      h("p", {}, t`This phone is not paired with the handset whose Wi-Fi it is on.`),
      h("p", {}, t`If the handset is yours, scan the pairing code on its card. A phone that is paired can show a new code, under More.`),
      h("p", {}, t`If it is someone else’s, join your own handset’s Wi-Fi and try again.`),
      lost,
    ],
  };
}

/**
 * Stands between a tab that showed one member's pages and those of another, which need no PIN.
 * @param {string} shown
 * @param {string} reached
 * @param {() => Promise<boolean>} hasMovedOn
 */
export function elsewhere(shown, reached, hasMovedOn) {
  const goOn = () => {
    sessionStorage.clear();
    location.assign("/");
  };
  return {
    title: t`Another member`,
    body: [
      h("p", {}, rich`This phone no longer reaches the pages of ${theirs(shown)}. Join that handset’s Wi-Fi again, or pair with it again.`),
      h("button.plain", { onclick: goOn }, rich`Go on as ${theirs(reached)}`),
    ],
    refresh: async () => (await hasMovedOn()) && location.reload(),
  };
}

export function phones() {
  const list = h("ul.rows", { "aria-label": t`Paired phones`, "data-empty": t`No phone is paired.` });
  const row = ({ number, name, paired_unix_s, this_one, sell_only }) =>
    h("li", {}, h("div.row", {},
      h("span.grow", {}, h("strong", {}, theirs(name)), h("small", {}, this_one ? t`This phone` : t`Since ${DATE.format(1000 * paired_unix_s)}`, sell_only && t` · sells only`)),
      h("a.button.small.plain", { href: link("unpair", { number }), "aria-label": t`Unpair ${name}` }, t`Unpair`)));
  return {
    title: t`Phones`,
    back: link("more"),
    tab: "more",
    body: [list, h("a.button", { href: link("invite") }, t`Pair another phone`)],
    refresh: async () => show(list, await get("/v1/phones"), (all) => all.map(row)),
  };
}

export async function unpair({ number }) {
  const phone = (await get("/v1/phones")).find((one) => String(one.number) === number);
  const frame = { title: t`Unpair`, back: link("phones"), tab: "more" };
  if (!phone) return { ...frame, body: h("p", {}, t`That phone is not paired.`) };
  const submit = async () => {
    await post(`/v1/phones/${phone.number}/unpair`);
    go("phones", {}, { replace: true });
  };
  return {
    ...frame,
    body: [
      h("p", {}, rich`${h("strong", {}, theirs(phone.name))} will be shut out at once. The money and the texts stay on the handset.`),
      phone.this_one && h("p.note.waiting", {}, t`That is this phone. To get back in you will need a new code, or your recovery words.`),
      action(t`Unpair`, submit, ".danger"),
    ],
  };
}

/** The codes are made on a tap, since a new one voids the last. One shows at a time, or a camera would see both. */
export async function invite() {
  const known = (await get("/v1/phones")).map((phone) => phone.number);
  const step = h("div.stack");
  const card = (heading, code, ...words) => h("div.card.centred", {}, h("h2", {}, heading), qr(code), h("p", {}, words));
  const start = async ({ may }) => {
    const { network, join, pair, valid_s, fingerprint } = await post("/v1/phones/invitation", { sell_only: may === "sell" });
    const check = fingerprint && [rich` When its browser warns of the certificate, go on only if the SHA-256 fingerprint (the certificate’s, and not the public key’s) is ${h("code", {}, fingerprint.match(/..../g).join(" "))}`];
    const next = () => step.replaceChildren(card(t`2. Pair it`, pair, t`This works once, within ${duration(valid_s)}.`, check));
    step.replaceChildren(
      card(t`1. Join the Wi-Fi`, join, t`Network `, h("code", {}, network.name), h("br"), t`Password `, h("code", {}, network.passphrase)),
      h("button", { onclick: next }, t`It has joined`));
  };
  step.append(h("p", {}, t`The other phone scans two codes with its camera. Let nobody else see them.`), form(start,
    choice(t`What it may do`, "may", [["all", t`All that this phone can`], ["sell", t`Only sell at my till`]]), h("button", {}, t`Show the codes`)));
  return {
    title: t`Pair another phone`,
    back: link("phones"),
    tab: "more",
    body: step,
    async refresh() {
      if ((await get("/v1/phones")).some((phone) => !known.includes(phone.number))) go("phones", {}, { replace: true });
    },
  };
}
