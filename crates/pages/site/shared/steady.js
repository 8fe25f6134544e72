// @ts-check
// A tap is meant for what was there a moment ago. So a control that news has moved, or brought, takes none for that long.

/** Time to see a change, and to stop a finger that is on its way. */
const SETTLE_MS = 700;

/** Each control, by what it does and where it is. One that is drawn again in its place has not moved. */
function places() {
  return new Map(Array.from(document.querySelectorAll("main :is(a[href], button, summary)"), (control) => {
    const { left, top } = control.getBoundingClientRect();
    return [`${Math.round(left)} ${Math.round(top)} ${control.getAttribute("href") ?? control.textContent}`, control];
  }));
}

/** @param {Element} control */
function settle(control) {
  control.getAnimations().filter(({ id }) => id === "settling").forEach((earlier) => earlier.cancel());
  control.classList.add("settling");
  control.animate(null, { id: "settling", duration: SETTLE_MS }).onfinish = () => control.classList.remove("settling");
}

/**
 * Runs a redrawing that the user has not asked for.
 * @param {() => unknown} redraw
 */
export async function steadily(redraw) {
  let before = places();
  function compare() {
    const now = places();
    for (const [place, control] of now) {
      const old = before.get(place);
      if (!old || (old !== control && old.classList.contains("settling"))) settle(control);
    }
    before = now;
  }
  const watcher = new MutationObserver(compare);
  watcher.observe(document.body, { subtree: true, childList: true, characterData: true, attributeFilter: ["hidden"] });
  try {
    await redraw();
  } finally {
    watcher.disconnect();
  }
}
