// The handsets of a running rehearsal. Each opens in a tab of its own, which stands for its member's phone.

import { get, post } from "../shared/api.js";
import { action, h, showEach, theirs } from "../shared/dom.js";
import { go, link, wake } from "../shared/shell.js";

const row = ({ number, members, card, paired }) => {
  const [label, href] = paired ? ["Open", new URL(card).origin] : ["Pair a phone", card];
  const name = number ? `Handset ${number}` : "Steward’s handset";
  return h("li", {}, h("div.row", {},
    h("div.grow", {}, h("strong.wraps", {}, name), h("small", {}, members.length ? theirs(members.join(", ")) : "Blank")),
    h("a.button.small", { href, target: "_blank", "aria-label": `${label}: ${name}` }, label)));
};

export function rehearsal() {
  const [list, pace] = [h("ul.rows"), h("p")];
  async function refresh() {
    const running = await get("/v1/rehearsal");
    if (!running) return go("found", {}, { replace: true });
    pace.textContent = `The relays are running${running.speed === 1 ? "" : `, ${running.speed} times faster than life`}. Each tab that you open here stands for one person’s phone.`;
    showEach(list, running.handsets.map((handset, number) => ({ ...handset, number })), row);
  }
  const body = [
    pace, list,
    action("Switch on a blank handset", () => post("/v1/rehearsal/handsets").then(wake), ".plain"),
    h("small", {}, "Tabs have no camera. Under each code is “No camera?”, with the code as text to copy and paste."),
    action("End the rehearsal", () => post("/v1/rehearsal/end").then(wake), ".danger"),
  ];
  return { title: "Rehearsal", back: link("found"), tab: "found", refresh, body };
}
