// A sound, and a count on the tabs and in the title, when a text or a payment comes.

import { get } from "../shared/api.js";
import { me } from "./me.js";
import { fetchInbox, nextNumber, showUnread } from "./texts.js";

/** Pitches in hertz. The two differ, so that a stallholder need not look up. */
const CHIMES = { text: [660, 660], payment: [523, 659, 784], urgent: [988, 740, 988, 740, 988, 740] };
const NOTE_S = 0.14;
const VOLUME = 0.2;
const BUZZ_MS = 200;
/** The views that list the payments that have come in. */
const SHOWS_PAYMENTS = /^(#\/?)?$|^#\/(home|statement|till|sale)\b/;

export const isMuted = () => localStorage.muted === "true";
export const setMuted = (muted) => (localStorage.muted = muted);

// A browser lets a page make sounds only once it has been touched.
let audio;
for (const kind of ["pointerup", "keydown"]) addEventListener(kind, () => (audio ??= new AudioContext()).resume());

/** `delay_s` lets one chime follow another. */
export function chime(kind, delay_s = 0) {
  if (isMuted() || !audio) return;
  navigator.vibrate?.(BUZZ_MS);
  CHIMES[kind].forEach((frequency, place) => {
    const at = audio.currentTime + delay_s + place * NOTE_S;
    const [tone, envelope] = [new OscillatorNode(audio, { frequency }), new GainNode(audio)];
    envelope.gain.setValueAtTime(VOLUME, at).exponentialRampToValueAtTime(VOLUME / 100, at + NOTE_S);
    tone.connect(envelope).connect(audio.destination);
    tone.start(at);
    tone.stop(at + NOTE_S);
  });
}

const seenKey = () => `takings seen by ${me.name}`;
/** The payments that the member has not seen, as the till counts them: without those that were only recovered. */
let unseen = null;

/** Says whether a payment has come. It is all the news that a till which was left can have. */
export async function fetchTakings() {
  const before = unseen;
  const since_tick = (localStorage[seenKey()] ??= (await get("/v1/till", { limit: 0 })).next_tick);
  const { count: takings, not_trade, first_tick, next_tick } = await get("/v1/till", { since_tick, limit: 0 });
  const count = takings + not_trade;
  if (since_tick > next_tick) {
    // A mark that is ahead was given by another disk, so this browser has seen nothing since the handset started.
    localStorage[seenKey()] = first_tick;
    return fetchTakings();
  }
  unseen = { count, next_tick };
  const isPaid = before && count > before.count;
  if (isPaid) chime("payment");
  return isPaid;
}

/** Call it when the account has a new notice. The first call makes no sound. */
export async function fetchNews() {
  const [textsBefore, before] = [nextNumber(), unseen];
  await fetchInbox();
  const isPaid = await fetchTakings();
  if (before && nextNumber() > textsBefore) chime("text", isPaid ? (CHIMES.payment.length + 1) * NOTE_S : 0);
}

export function showNews() {
  if (unseen.count && SHOWS_PAYMENTS.test(location.hash) && !document.hidden) {
    localStorage[seenKey()] = unseen.next_tick;
    unseen.count = 0;
  }
  document.querySelector("nav [data-view=home]").dataset.count = unseen.count || "";
  showUnread();
}
