// The frame around every page: its heading, the tabs, which view the address names, and keeping it fresh.

import { withQuery } from "./api.js";
import { h, icon, sentence } from "./dom.js";
import { t } from "./phrases.js";
import { steadily } from "./steady.js";

const REST_MS = 1000;
const REPLAYED = t`The first try had gone through, so that was not done again.`;
const REPLAYED_MS = 10_000;
const BACK = "M15 5l-7 7 7 7";

export const link = (view, values) => withQuery(`#/${view}`, values);

/** Opens a view. With `replace`, the browser's Back skips the one that is left. */
export function go(view, values, { replace = false } = {}) {
  location[replace ? "replace" : "assign"](link(view, values));
}

let woken = new AbortController();

/** Refreshes the view now. */
export const wake = () => woken.abort();

export const rest = (signal, ms = REST_MS) =>
  new Promise((resolve) => {
    setTimeout(resolve, signal.aborted ? 0 : ms);
    signal.addEventListener("abort", resolve);
  });

/**
 * `views` maps a name to `async (values) => ({ title, body, refresh?, back?, tab? })`, and the first is
 * the front one. `tabs` lists `{ view, label, icon }`. `corner` goes beside the heading. `refresh` runs
 * before every view's own, `pause(signal)` waits for news, and `onRefusal` sees every failure of those.
 */
export async function run({ views, tabs = [], corner, refresh, pause = rest, onRefusal }) {
  const header = h("header");
  const trouble = h("p.trouble", { role: "alert" });
  const [main, replayed] = [h("main"), h("p.note.replayed", { "aria-live": "polite" })];
  const links = tabs.map((tab) => h("a", { href: link(tab.view), "data-view": tab.view, "data-unit": t`new` }, icon(tab.icon), tab.label));
  const nav = tabs.length ? h("nav", { "aria-label": t`Sections` }, links) : null;
  document.body.prepend(h("div.shell", {}, nav, h("div.sheet", {}, header, trouble, main, replayed)));
  addEventListener("replayed", () => {
    replayed.textContent = REPLAYED;
    setTimeout(() => (replayed.textContent = ""), REPLAYED_MS);
  });
  addEventListener("hashchange", () => (location.hash.startsWith("#token=") ? location.reload() : wake()));

  async function open(address) {
    const [path, query] = address.slice(2).split("?");
    const name = Object.hasOwn(views, path) ? path : Object.keys(views)[0];
    const view = await views[name](Object.fromEntries(new URLSearchParams(query)));
    await view.refresh?.();
    const heading = h("h1", { tabindex: -1 }, view.title);
    const back = view.back && h("a.back", { href: view.back, "aria-label": t`Back` }, icon(BACK));
    header.replaceChildren(...[back, heading, corner].filter(Boolean));
    main.replaceChildren(h(`div.view.${name}`, {}, view.body));
    main.scrollTop = 0;
    links.forEach((tab) => (tab.ariaCurrent = tab.dataset.view === (view.tab ?? name) ? "page" : null));
    if (document.hasFocus()) (main.querySelector("[autofocus]") ?? heading).focus({ preventScroll: true });
    return view;
  }

  for (let view, opened; ; ) {
    woken = new AbortController();
    const address = location.hash;
    try {
      await refresh?.();
      if (address === opened) await steadily(() => view.refresh?.());
      else [view, opened] = [await open(address), address];
      const unread = links.reduce((sum, tab) => sum + Number(tab.dataset.count ?? 0), 0);
      document.title = `${unread ? `(${unread}) ` : ""}${header.querySelector("h1").textContent} · Harrow`;
      if (trouble.textContent) await steadily(() => (trouble.textContent = ""));
      await pause(woken.signal);
    } catch (error) {
      if (woken.signal.aborted) continue;
      onRefusal?.(error);
      await steadily(() => (trouble.textContent = sentence(error)));
      await rest(woken.signal);
    }
  }
}
