// @ts-check
// What has been typed and not yet sent. The tab has it in clear until it locks. The browser keeps it beyond that, sealed
// with a key that the handset gives only to that member's session.

const PREFIX = "draft of ";
const NONCE_BYTES = 12;

const shelf = () => `drafts of ${sessionStorage.member}`;

/** @param {string} hex */
const bytesOf = (hex) => Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));

/** @param {Iterable<number>} bytes */
const hexOf = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/** @param {string} secret */
const keyFrom = (secret) => crypto.subtle.importKey("raw", bytesOf(secret), "AES-GCM", false, ["encrypt", "decrypt"]);

/**
 * Gives none if there are none, or if another key sealed them.
 * @param {string} place
 * @param {CryptoKey} key
 * @returns {Promise<Record<string, unknown>>}
 */
function unseal(place, key) {
  const sealed = bytesOf(localStorage.getItem(place) ?? "");
  return crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.slice(0, NONCE_BYTES) }, key, sealed.slice(NONCE_BYTES))
    .then((plain) => JSON.parse(new TextDecoder().decode(plain)), () => ({}));
}

let sealing = Promise.resolve();

/**
 * With no `value` the draft is dropped. The tab has the change at once, and the sealed copy when the promise is kept.
 * @param {string} name
 * @param {unknown} [value]
 */
export function keepDraft(name, value) {
  if (value === undefined) sessionStorage.removeItem(PREFIX + name);
  else sessionStorage.setItem(PREFIX + name, JSON.stringify(value));
  const [place, secret] = [shelf(), sessionStorage.draft_key];
  async function seal() {
    const [key, iv] = [await keyFrom(secret), crypto.getRandomValues(new Uint8Array(NONCE_BYTES))];
    const plain = new TextEncoder().encode(JSON.stringify({ ...await unseal(place, key), [name]: value }));
    localStorage.setItem(place, hexOf(iv) + hexOf(new Uint8Array(await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, plain))));
  }
  // A browser whose storage is full must still send.
  if (secret) sealing = sealing.then(seal).catch(console.error);
  return sealing;
}

/** Waits for the sealed copy to have every change so far. */
export const draftsSealed = () => sealing;

/** @param {string} name */
export const draft = (name) => JSON.parse(sessionStorage.getItem(PREFIX + name) ?? "null");

/** Gives a tab that has just been unlocked its member's drafts. */
export async function unsealDrafts() {
  if (!sessionStorage.draft_key) return;
  for (const [name, value] of Object.entries(await unseal(shelf(), await keyFrom(sessionStorage.draft_key)))) {
    sessionStorage[PREFIX + name] ??= JSON.stringify(value);
  }
}

/**
 * Fills the form from its draft, and saves the draft at each keystroke. Resetting the form drops it.
 * @param {string} name
 * @param {HTMLFormElement} form
 */
export function withDraft(name, form) {
  for (const [field, value] of Object.entries(draft(name) ?? {})) {
    const input = form.elements.namedItem(field);
    if (input && "value" in input) input.value = value;
  }
  form.addEventListener("input", () => keepDraft(name, Object.fromEntries(new FormData(form))));
  form.addEventListener("reset", () => keepDraft(name));
  return form;
}
