// @ts-check
// The pocket handset's screen, keys and buzzer. Its firmware runs on an emulated board, and draws every pixel.

import { get, getFile, post } from "../shared/api.js";
import { h, theirs } from "../shared/dom.js";

/** @typedef {string | { char: string }} Key */

const LOOK_MS = 150;
/** @type {Record<string, [label: string, key: string]>} By the browser's names. */
const CONTROLS = { ArrowUp: ["Up", "up"], ArrowDown: ["Down", "down"], Enter: ["Enter", "enter"], Escape: ["Esc", "back"], Backspace: ["Delete", "delete"] };
const LETTERS = ["1234567890.", "qwertyuiop", "asdfghjkl", "zxcvbnm "];

/** @param {[hertz: number, ms: number][]} notes */
function buzz(notes) {
  const audio = new AudioContext();
  const [tone, volume] = [new OscillatorNode(audio), new GainNode(audio, { gain: 0.05 })];
  let at_s = audio.currentTime;
  for (const [hertz, ms] of notes) {
    tone.frequency.setValueAtTime(hertz, at_s);
    at_s += ms / 1000;
  }
  tone.connect(volume).connect(audio.destination);
  tone.onended = () => audio.close();
  tone.start();
  tone.stop(at_s);
}

/**
 * @param {{ name: string, words: string }} member
 * @param {(link: string) => void} scan Has the steward's phone follow a link.
 */
export function pocket(member, scan) {
  let face = { on: true, pin: "", changes: -1, tunes: Infinity, link: "" };
  // One at a time, so that keys arrive in their order. The page says elsewhere if the valley has stopped.
  const untouched = Promise.resolve();
  let touches = untouched;
  const touch = (/** @type {unknown} */ what) => void (touches = touches.then(() => post("/v1/pocket/touch", /** @type {{}} */ (what))).catch(() => {}));
  const button = (/** @type {string} */ label, /** @type {() => void} */ onclick) => h("button.small.plain", { onclick }, label);
  const keyButton = (/** @type {string} */ label, /** @type {Key} */ key) => button(label, () => touch({ key }));

  /** @param {KeyboardEvent} event */
  function onkeydown(event) {
    const key = CONTROLS[event.key]?.[1] ?? ([...event.key].length === 1 && { char: event.key });
    if (!key || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    touch({ key });
  }
  const screen = h("canvas", { width: 320, height: 240, tabindex: 0, role: "img", onkeydown, onclick: () => touch({ key: "wake" }) });
  const power = button("Cut its power", () => touch({ power: !face.on }));
  const scanning = button("The steward scans its code", () => scan(face.link));
  const [pin, slip] = [h("strong"), h("code")];

  async function look() {
    const now = await get("/v1/pocket");
    if (now.changes !== face.changes) {
      screen.getContext("2d").drawImage(await createImageBitmap(await getFile("/v1/pocket/screen.png")), 0, 0);
      screen.setAttribute("aria-label", now.words ?? "The screen is dark");
    }
    // A browser makes no sound until the page has been touched.
    if (now.tunes > face.tunes && touches !== untouched) buzz(now.notes);
    face = now;
    // The steward pastes a move’s code, since it is no link.
    const isLink = face.link?.startsWith("https:");
    slip.textContent = isLink ? "" : face.link;
    [power.textContent, scanning.disabled, pin.textContent] = [face.on ? "Cut its power" : "Switch it on", !isLink, face.pin];
  }
  const keepLooking = () => void look().catch(() => {}).finally(() => setTimeout(keepLooking, LOOK_MS));
  keepLooking();

  return h("section.pocket", { "aria-label": "The pocket handset" }, screen, h("div", {},
    h("h2", {}, theirs(member.name), h("small", {}, " pocket handset, on an emulated Cortex-M33")),
    h("small", {}, "Click its screen to light it and type, or use these keys. The PIN is ", pin, "."),
    h("div.keys", {}, Object.values(CONTROLS).map(([label, key]) => keyButton(label, key))),
    LETTERS.map((row) => h("div.keys", {}, [...row].map((char) => keyButton(char.trim() || "Space", { char })))),
    h("div.keys", {}, power, button("Make it blank", () => touch("wipe")), scanning),
    slip,
    h("details", {}, h("summary", {}, "Recovery words"), h("code", {}, member.words))));
}
