// QR codes. Each holds a link, which a phone's camera opens on the handset that the phone is paired with.

import { action, announce, h, svg } from "./dom.js";
import { t } from "./phrases.js";

/** A reader needs this many light squares all round a code. */
const MARGIN = 4;

/** `rows` has a `#` for each dark square. */
export function qr({ rows }, label = t`Code to scan`) {
  const d = rows.flatMap((row, y) => [...row.matchAll(/#+/g)].map((run) => `M${run.index} ${y}h${run[0].length}v1h-${run[0].length}z`));
  const viewBox = [-MARGIN, -MARGIN, rows.length + 2 * MARGIN, rows.length + 2 * MARGIN].join(" ");
  return svg("svg", { class: "qr", viewBox, role: "img", "aria-label": label }, svg("path", { d: d.join("") }));
}

/** A code as wide as the screen allows, and its link as text for whoever has no camera. */
export function largeCode(code, label) {
  const text = h("textarea.slip", { rows: 4, readonly: true, "aria-label": t`${label}, as text`, onfocus: () => text.select() }, code.link);
  const copied = h("small", { role: "status" });
  // Browsers offer `navigator.clipboard` only over HTTPS.
  const copy = () => {
    text.select();
    copied.textContent = document.execCommand("copy") ? t`Copied.` : t`Copy the selected text.`;
    announce(copied.textContent);
  };
  return h("div.stack.large-code", {}, qr(code, label),
    h("details", {}, h("summary", {}, t`No camera? Copy it as text`), h("div.stack", {}, text, action(t`Copy`, copy, ".plain"), copied)));
}

/** The values in a code's link that was pasted as text, or null if it is not a link to that view. */
export function valuesIn(text, view) {
  const [, query] = text.replace(/\s/g, "").split(`#/${view}?`);
  return query ? Object.fromEntries(new URLSearchParams(query)) : null;
}
