// @ts-check
// What has been typed into a form, kept until it is submitted. It lasts as long as the tab, and locking a handset wipes it.

/**
 * Fills the form from its draft, and saves the draft at each keystroke.
 * @param {string} key
 * @param {HTMLFormElement} form
 */
export function withDraft(key, form) {
  for (const [name, value] of Object.entries(JSON.parse(sessionStorage.getItem(`draft of ${key}`) ?? "{}"))) {
    const input = form.elements.namedItem(name);
    if (input && "value" in input) input.value = value;
  }
  form.addEventListener("input", () => sessionStorage.setItem(`draft of ${key}`, JSON.stringify(Object.fromEntries(new FormData(form)))));
  return form;
}

/** @param {string} key */
export const dropDraft = (key) => sessionStorage.removeItem(`draft of ${key}`);
