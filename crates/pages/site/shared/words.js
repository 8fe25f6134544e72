// New recovery words: shown once, and then typed back from paper.

import { field, form, h } from "./dom.js";
import { t } from "./phrases.js";

export const wordsField = (label) =>
  field(label, { name: "words", rows: 6, autocapitalize: "none", spellcheck: "false", autofocus: true },
    t`All 24, in order, with spaces between.`);

/**
 * `turnTo(heading, ...parts)` shows a step, and `checked()` follows the last. A slip of the pen that came to
 * light after admission would leave an account that nobody could open.
 */
export function teachWords(words, turnTo, checked, label = t`Check`) {
  // Words are secret, so the browser keeps only the fact that some were shown and never checked.
  const replacesOthers = sessionStorage.hasUncheckedWords;
  sessionStorage.hasUncheckedWords = true;
  const show = () => turnTo(t`Write these words on paper`,
    ...(replacesOthers ? [h("p.note.waiting", {}, t`These are new words. Those that you were shown before open nothing: cross them out.`)] : []),
    h("p", {}, t`They are your account. They are kept nowhere else, and nobody else should see them.`),
    h("ol.card.words", { "aria-label": t`Your recovery words` }, words.split(" ").map((word) => h("li", {}, word))),
    h("button", { onclick: check }, t`I have written them down`));
  const submit = async (typed) => {
    const copy = typed.words.toLowerCase().match(/\p{L}+/gu) ?? [];
    const wrong = words.split(" ").findIndex((word, place) => copy[place] !== word);
    if (wrong >= 0) throw new Error(`words: ${t`word ${wrong + 1} is not right: check your paper`}`);
    await checked();
    delete sessionStorage.hasUncheckedWords;
  };
  const check = () => turnTo(t`Now type them from your paper`,
    form(submit, wordsField(t`Recovery words`), h("button", {}, label)), h("button.plain", { onclick: show }, t`Show them again`));
  show();
}
