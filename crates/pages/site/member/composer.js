// @ts-check
// Writing texts. Each leaves the box as it is sent, and waits in a queue until the handset has it.

import { freshId, get, post } from "../shared/api.js";
import { withCounter } from "../shared/counter.js";
import { form, h, icon, sentence, showEach } from "../shared/dom.js";
import { draft, keepDraft, withDraft } from "../shared/drafts.js";
import { t } from "../shared/phrases.js";
import { wake } from "../shared/shell.js";
import { me } from "./me.js";

/** @typedef {{ id: number, recipient: string, body: string, start?: number }} Text */

const TEXT_BYTES_MAX = 1000;
export const SEND = "M4 12l16-8-6 16-3-7z";

/** The status with which a handset says that it may have forgotten the first try. */
const CANNOT_TELL = 409;
/** Those with which it says that a text cannot go as it is. */
const REFUSED = [CANNOT_TELL, 413, 422];

/**
 * Gives the form, and a function to call with the conversation.
 * @param {string} name
 */
export function composer(name) {
  const key = JSON.stringify(["text", me.name, name]);
  const [queueKey, tryKey] = [`queue of ${key}`, `try of ${key}`];
  /** @returns {Text[]} */
  const queue = () => draft(queueKey) ?? [];
  const waiting = h("ul.unsent", { "aria-label": t`Not sent yet` });
  const drawQueue = () => showEach(waiting, queue().map(({ body }) => body), (/** @type {string} */ body) => h("li", { dir: "auto", "data-label": t`Not sent yet: ` }, body));
  /** @param {Text[]} texts */
  function setQueue(texts) {
    const sealed = keepDraft(queueKey, texts.length ? texts : undefined);
    drawQueue();
    return sealed;
  }
  let isSending = false;

  /**
   * Puts the queue back in the box, before anything that has been typed since. A try that had no answer may have been
   * taken, so the same words go again under the same id.
   * @param {Text} [tried]
   */
  function takeBack(tried) {
    box.value = [...queue().map(({ body }) => body), box.value].filter(Boolean).join("\n");
    box.dispatchEvent(new Event("input", { bubbles: true }));
    keepDraft(tryKey, tried);
    setQueue([]);
  }

  const mayTakeBack = () => queue().length === 1 && !box.value;

  /** @param {Error & { status?: number }} refusal */
  function fail(refusal) {
    problem.textContent = sentence(refusal);
    if (!element.isConnected) return;
    // Whoever has been told that the handset cannot tell makes a new text by another tap.
    if (REFUSED.includes(refusal.status ?? 0) || mayTakeBack()) takeBack(refusal.status === CANNOT_TELL ? undefined : queue()[0]);
  }

  async function sendQueue() {
    for (let next; (next = queue()[0]); ) {
      const text = { ...next, start: next.start ?? (await get("/v1/status")).start };
      await setQueue(queue().map((it) => (it.id === text.id ? text : it)));
      await post("/v1/texts", text);
      setQueue(queue().filter(({ id }) => id !== text.id));
      wake();
    }
  }

  /** @param {{ body: string }} typed */
  function send({ body }) {
    if (body.trim()) {
      const tried = draft(tryKey);
      setQueue([...queue(), tried?.body === body ? tried : { id: freshId(), recipient: name, body }]);
      keepDraft(tryKey);
      element.reset();
    }
    if (isSending) return;
    isSending = true;
    sendQueue().catch(fail).finally(() => (isSending = false));
  }

  /**
   * A text that the conversation shows has been taken, though its answer was lost.
   * @param {{ id?: number }[]} texts
   */
  function see(texts) {
    const isShown = (/** @type {Text} */ text) => texts.some(({ id }) => id === text.id);
    const tried = draft(tryKey);
    if (queue().some(isShown)) setQueue(queue().filter((text) => !isShown(text)));
    if (!tried || !isShown(tried)) return;
    keepDraft(tryKey);
    if (box.value !== tried.body) return;
    element.reset();
    problem.textContent = "";
  }

  /** @param {KeyboardEvent} event */
  const onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey) return;
    event.preventDefault();
    element.requestSubmit();
  };
  const box = h("textarea", { name: "body", rows: 1, "aria-label": t`Message`, placeholder: t`Message`, autofocus: true, dir: "auto", onkeydown });
  const element = form(send, waiting, h("div.composer", {}, box, h("button", { "aria-label": t`Send` }, icon(SEND))));
  const problem = element.querySelector(".problem");
  withDraft(key, element);
  withCounter(TEXT_BYTES_MAX, element);
  drawQueue();
  if (mayTakeBack()) takeBack(queue()[0]);
  return { element, see };
}
