// New recovery words: shown once, and then typed back from paper.

import { field, form, h } from "./dom.js";

export const wordsField = (label) =>
  field(label, { name: "words", rows: 6, autocapitalize: "none", spellcheck: "false", autofocus: true },
    "All 24, in order, with spaces between.");

/**
 * `turnTo(heading, ...parts)` shows a step, and `checked()` follows the last. A slip of the pen that came to
 * light after admission would leave an account that nobody could open.
 */
export function teachWords(words, turnTo, checked, label = "Check") {
  // Words are secret, so the browser keeps only the fact that some were shown and never checked.
  const replacesOthers = sessionStorage.hasUncheckedWords;
  sessionStorage.hasUncheckedWords = true;
  const show = () => turnTo("Write these words on paper",
    ...(replacesOthers ? [h("p.note.waiting", {}, "These are new words. Those that you were shown before open nothing: cross them out.")] : []),
    h("p", {}, "They are your account. They are kept nowhere else, and nobody else should see them."),
    h("ol.card.words", { "aria-label": "Your recovery words" }, words.split(" ").map((word) => h("li", {}, word))),
    h("button", { onclick: check }, "I have written them down"));
  const submit = async (typed) => {
    const copy = typed.words.toLowerCase().match(/\p{L}+/gu) ?? [];
    const wrong = words.split(" ").findIndex((word, place) => copy[place] !== word);
    if (wrong >= 0) throw new Error(`words: word ${wrong + 1} is not right: check your paper`);
    await checked();
    delete sessionStorage.hasUncheckedWords;
  };
  const check = () => turnTo("Now type them from your paper",
    form(submit, wordsField("Recovery words"), h("button", {}, label)), h("button.plain", { onclick: show }, "Show them again"));
  show();
}
