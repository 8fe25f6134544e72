// The demo: the valley's map, some mischief to do to it, and handsets side by side.

import { get, post } from "../shared/api.js";
import { h, sentence, show } from "../shared/dom.js";
import { plural } from "../shared/phrases.js";
import { valleyMap } from "./map.js";
import { phones } from "./phones.js";

const LOOK_MS = 300;
const QUORUM = 5;
/** Three witnesses that were restarted together took from 6 to 11 minutes to sign again. */
const CATCH_UP_MS = 11 * 60_000;

const trouble = h("p.trouble", { role: "alert" });
const outlook = h("div", { role: "status" });
let valley = await get("/v1/valley").catch((error) => {
  document.body.prepend(h("p.trouble", {}, sentence(error)));
  throw error;
});

let restartedAt = -Infinity;

async function mischief(order) {
  const dead = valley.nodes.filter((node) => !node.on).length;
  valley = await post("/v1/mischief", order);
  if (valley.nodes.filter((node) => !node.on).length < dead) restartedAt = Date.now();
  draw();
}

const homeOf = (name) => valley.sites[valley.nodes.find((node) => node.members[0]?.name === name).site];
const reachable = () => {
  const side = homeOf(valley.shopper).cut_off;
  return valley.nodes.filter((node) => node.witness && node.on && valley.sites[node.site].cut_off === side);
};

const map = valleyMap(valley, (relay) => mischief({ do: relay.on ? "kill" : "start", node: relay.name }));
const handsets = phones(valley, mischief);

const drawOutlook = ([count, isCatchingUp]) => count >= QUORUM
  ? h("p.note.good", {}, `The market can reach ${count} of its 7 witnesses. `,
    isCatchingUp ? "A restarted one takes some minutes to catch up and sign again." : "Five are enough to pay.")
  : h("p.note.waiting", {}, `The market can reach only ${count} of its 7 witnesses. Payments stay pending until there are five.`);

function draw() {
  map.draw(valley);
  handsets.draw(valley);
  show(outlook, [reachable().length, Date.now() - restartedAt < CATCH_UP_MS], drawOutlook);
}

const button = (look, label, order) => h(`button.small${look}`, { onclick: () => mischief(order()) }, label);
const lastWitness = () => reachable().at(-1) ?? valley.nodes[0];
const tally = h("small");
document.body.prepend(
  h("header", {}, h("h1", {}, "Harrow"), h("p", {}, "Payments and texts by radio alone. Each relay and handset here is a real process.")),
  trouble,
  h("main.demo", {},
    h("section.valley", { "aria-label": "The valley" }, map.element, h("p.spread", {}, h("small", {}, "The dark relays are the market’s witnesses."), tally)),
    h("section.guide", { "aria-label": "Things to try" },
      h("ol", {},
        h("li", {}, `Key in a price at the till. Have ${valley.shopper} scan its code and pay.`),
        h("li", {}, "Kill a relay, and paying still works. Cut the link, and it waits."),
        h("li", {}, "Heal the valley, and watch pending turn to paid.")),
      h("div.pair", {},
        button(".danger", "Cut the link", () => ({ do: "cut", villages: [homeOf(valley.shopper).village] })),
        button(".danger", "Kill a relay", () => ({ do: "kill", node: lastWitness().name })),
        button("", "Heal", () => ({ do: "heal" }))),
      outlook),
    handsets.element));

document.title = "Harrow: a small valley";
draw();
for (let after = (await get("/v1/frames", { after: 0 })).at(-1)?.number ?? 0; ; ) {
  try {
    for (const frame of await get("/v1/frames", { after })) {
      if (!document.hidden) map.fly(frame);
      after = frame.number;
    }
    tally.textContent = `${plural(after, "frame")} on the air so far`;
    valley = await get("/v1/valley");
    draw();
    trouble.textContent = "";
  } catch {
    trouble.textContent = "The valley has stopped. Run “harrow demo” again, and open the address that it prints.";
  }
  await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
}
