// The API of the node that served this page. `harrow open` prints a link that carries the node's token,
// and the browser keeps it from then on. A view may follow it, as in `#token=…/till`.
// A phone on a handset's Wi-Fi has no token: it is paired, and the browser sends its cookie.

import { duration } from "./format.js";
import { t } from "./phrases.js";

const [, token, view = ""] = location.hash.match(/^#token=(\w+)(\/.*)?$/) ?? [];
if (token) {
  localStorage.token = token;
  history.replaceState(null, "", `${location.pathname}#${view}`);
}

const IS_LOCAL = ["127.0.0.1", "localhost"].includes(location.hostname);
const IF_SILENT = IS_LOCAL ? t`check that its program is still running at this address` : t`check that the handset is on and that this phone is on its Wi-Fi`;
/** A page cannot tell a certificate that the browser no longer accepts from a handset that is off. */
const IF_DISTRUSTED = location.protocol === "https:" ? t`. If both are so, reload this page: the browser may want you to check the handset’s certificate again` : "";
const FRONT = document.documentElement.dataset.front;
const LINKED_BY = { founding: "“harrow found”", demo: "“harrow demo”" }[FRONT] ?? "“harrow open”";

/** The status of a refusal for want of a PIN. */
export const LOCKED = 423;

/** The status of a refusal of a phone that is not paired. */
export const UNPAIRED = 401;

/** The status of an answer about a sale or a payment that the node does not have. */
const UNKNOWN = 404;

/** That of a request that must wait, or whose last try may or may not have been done. */
const CONFLICT = 409;

/** That of a request whose idempotency key was another's. */
const KEY_TAKEN = 412;

/** After this the same request is no retry, but next week's notice or next month's audit. */
const KEY_LIFE_MS = 24 * 3600_000;

/** `status` is 0 if the node did not answer. */
export class Refusal extends Error {
  constructor(status, words) {
    super(words);
    this.status = status;
  }
}

function unheard() {
  throw new Refusal(0, t`this device is not answering: ${IF_SILENT}, and then it is safe to try again${IF_DISTRUSTED}`);
}

async function call(method, path, body, signal, more = {}) {
  const headers = { Authorization: `Bearer ${localStorage.token}`, "Content-Type": "application/json", ...more };
  if (sessionStorage.session) headers["Harrow-Session"] = sessionStorage.session;
  if (sessionStorage.seller) headers["Harrow-Seller"] = encodeURIComponent(sessionStorage.seller);
  // By this the handset takes a session's rights away once its page has been left.
  headers["Harrow-Idle"] = Math.ceil(Math.abs(Date.now() - (sessionStorage.touchedAt ?? Date.now())) / 1000);
  const answer = await fetch(path, { method, headers, body, signal, cache: "no-store" }).catch(unheard);
  if (answer.headers.get("WWW-Authenticate") === "Bearer") {
    throw new Refusal(403, t`this browser is not linked to the device: follow the whole link that ${LINKED_BY} prints`);
  }
  if (!answer.ok) throw new Refusal(answer.status, (await answer.json()).error);
  return answer;
}

/** Leaves out the values that are missing or empty. */
export function withQuery(path, values = {}) {
  const query = new URLSearchParams(Object.entries(values).filter(([, value]) => value != null && value !== "")).toString();
  return query ? `${path}?${query}` : path;
}

export const get = async (path, query, signal) => (await call("GET", withQuery(path, query), null, signal)).json();

/**
 * Gives a function that fetches the end of a long list, as its `items` and the count of `earlier` ones.
 * It asks only for what has changed since its last call.
 */
export function follower(path, query) {
  let latest = { items: [] };
  return async () => {
    const held = latest;
    const { keep, items, earlier, cursor } = await get(`${path}/changes`, { ...query, cursor: held.cursor });
    latest = { cursor, earlier, items: held.items.slice(0, keep).concat(items) };
    return latest;
  };
}

/** Gives `null` where the node has no such thing. */
export const find = (path) => get(path).catch((refusal) => (refusal.status === UNKNOWN ? null : Promise.reject(refusal)));

const posts = new Set();

/** What this page has posted there, and has had no answer to yet. */
export const unanswered = (path) => [...posts].filter((it) => it.path === path).map((it) => it.body);

/** In a list of keys, it stands for a later request that was answered. */
const ANSWERED = "-";

/**
 * Has the node do a request once, however often its answer is lost. The browser keeps each key that has had no answer,
 * through a reload or a lock, and the node tells which of them a request repeats. They are tried oldest first. Only the
 * newest can be unknown to the node, since one is made only when the node has called all the others another request's.
 */
async function postOnce(path, body) {
  const place = `key of ${sessionStorage.member} for ${path.split("?")[0]}`;
  const ageOf = (key) => Math.abs(Date.now() - parseInt(key));
  const read = () => (localStorage.getItem(place)?.split(" ") ?? []).filter((key) => key === ANSWERED || ageOf(key) < KEY_LIFE_MS);
  function write(keys) {
    const needed = keys.filter((key, at) => key !== ANSWERED || (keys[at - 1] ?? ANSWERED) !== ANSWERED);
    if (needed.length) localStorage.setItem(place, needed.join(" "));
    else localStorage.removeItem(place);
  }
  const kept = read();
  const fresh = `${Date.now()}-${freshId()}-${freshId()}-${freshId()}`;
  for (const key of [...kept.filter((it) => it !== ANSWERED), fresh]) {
    if (key === fresh) write([...read(), fresh]);
    try {
      const answer = await call("POST", path, body, null, { "Idempotency-Key": key });
      const value = await answer.json().catch(unheard);
      const isReplayed = answer.headers.has("Idempotent-Replayed");
      // What was asked for since may have undone it, so only the member knows whether it is wanted again.
      if (isReplayed && key !== kept.at(-1)) {
        throw new Refusal(CONFLICT, t`you asked for the same ${duration(ageOf(key) / 1000)} ago, and that was done, though its answer was lost. Nothing was done now: ask again only if you want it done a second time`);
      }
      write(read().map((it) => (it === key ? ANSWERED : it)));
      if (isReplayed) dispatchEvent(new Event("replayed"));
      return value;
    } catch (refusal) {
      if (refusal.status === KEY_TAKEN && key !== fresh) continue;
      const hasDoneNothing = refusal.status >= 400 && refusal.status < 500;
      // After a conflict the member has been told to look, so the next try is a new request.
      if (key === fresh ? hasDoneNothing : refusal.status === CONFLICT) write(read().filter((it) => it !== key));
      throw refusal;
    }
  }
}

/** A file is sent as it is, and anything else as JSON. */
export function post(path, body = {}) {
  const request = { path, body };
  posts.add(request);
  return postOnce(path, body instanceof Blob ? body : JSON.stringify(body)).finally(() => posts.delete(request));
}

export const getFile = async (path, query) => (await call("GET", withQuery(path, query))).blob();

export const download = async (name, path, query) => save(name, await getFile(path, query));

export function save(name, blob) {
  const href = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** A number for a new request. Sending one twice does the thing once. */
export const freshId = () => Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 11n);
