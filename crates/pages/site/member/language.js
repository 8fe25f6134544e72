// @ts-check
// Picking the language of the pages. The choice is this phone's, and not the handset's.

import { choice } from "../shared/dom.js";
import { LANGUAGES, language, t } from "../shared/phrases.js";

export function languagePicker() {
  const picker = choice(t`Language`, "language", Object.entries(LANGUAGES).map(([tag, { name }]) => [tag, name]), language);
  picker.addEventListener("change", (/** @type {{ target: HTMLSelectElement }} */ { target }) => {
    localStorage.language = target.value;
    location.reload();
  });
  return picker;
}
