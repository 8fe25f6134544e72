// The valley from above. Each dot that flies is a frame that some radio really heard.

import { svg } from "../shared/dom.js";

const UNITS_PER_KM = 130;
const VILLAGE_MARGIN = 44;
const FLIGHT_MS = 900;
const MAST = "M-7 9L0-7L7 9M-4 3h8M-7-11a9 9 0 0 0 0 8M7-11a9 9 0 0 1 0 8";

const place = (site) => ({ x: site.x_km * UNITS_PER_KM, y: -site.y_km * UNITS_PER_KM });
const at = ({ x, y }) => `translate(${x}px, ${y}px)`;

function bounds(sites, margin) {
  const [xs, ys] = ["x", "y"].map((axis) => sites.map((site) => place(site)[axis]));
  const [x, y] = [Math.min(...xs) - margin, Math.min(...ys) - margin];
  return { x, y, width: Math.max(...xs) + margin - x, height: Math.max(...ys) + margin - y };
}

function moved(element, site) {
  element.style.transform = at(place(site));
  return element;
}

/** `onRelay(node)` is called when a relay is picked. */
export function valleyMap(valley, onRelay) {
  let { sites, nodes } = valley;
  const whole = bounds(sites, VILLAGE_MARGIN + 4);
  const villages = [...new Set(sites.map((site) => site.village))].map((name) => {
    const { x, width } = bounds(sites.filter((site) => site.village === name), VILLAGE_MARGIN);
    const box = svg("rect", { x, width, y: whole.y - 14, height: whole.height + 12, rx: 20 });
    return { name, edge: x + width, shape: svg("g", { class: "village" }, box, svg("text", { x: x + width / 2, y: whole.y + 10 }, name)) };
  });
  const cuts = villages.slice(0, -1).map(({ edge }) =>
    svg("path", { class: "cut", d: `M${edge + 18} ${whole.y - 14}${"l16 15l-16 15".repeat(Math.floor(whole.height / 30))}` }));

  const relays = nodes.filter((node) => node.relay).map((node, index) => {
    const pick = () => onRelay(nodes[index]);
    const onkeydown = (event) => ["Enter", " "].includes(event.key) && (event.preventDefault(), pick());
    const attributes = { class: node.witness ? "relay witness" : "relay", role: "switch", tabindex: 0, onclick: pick, onkeydown };
    const shape = svg("g", { ...attributes, "aria-label": `Relay ${node.name}` },
      svg("circle", { r: 18 }), svg("path", { d: MAST }), svg("text", { y: 35 }, node.name));
    return moved(shape, sites[node.site]);
  });
  const spots = sites.flatMap((site, index) => {
    if (!nodes.some((node) => !node.relay && node.site === index)) return [];
    const handset = svg("rect", { x: -8, y: -13, width: 16, height: 26, rx: 4 });
    return moved(svg("g", { class: "spot" }, handset, svg("text", { y: 31 }, site.name)), site);
  });
  const air = svg("g", { class: "air" });
  const viewBox = [whole.x, whole.y - 16, whole.width, whole.height + 16].join(" ");
  const element = svg("svg", { class: "map", viewBox, role: "group", "aria-label": "Map" }, villages.map(({ shape }) => shape), cuts, air, spots, relays);

  function draw(now) {
    ({ sites, nodes } = now);
    relays.forEach((relay, index) => relay.setAttribute("aria-checked", nodes[index].on));
    const isCutOff = ({ name }) => sites.find((site) => site.village === name).cut_off;
    cuts.forEach((cut, index) => cut.classList.toggle("shown", isCutOff(villages[index]) !== isCutOff(villages[index + 1])));
  }

  function flash(shape, frames) {
    air.append(shape);
    shape.animate(frames, { duration: FLIGHT_MS, easing: "ease-out" }).onfinish = () => shape.remove();
  }

  function fly({ sender, hearers }) {
    const from = place(sites[nodes[sender].site]);
    flash(svg("circle", { class: "ripple", cx: from.x, cy: from.y }), { r: ["14px", "56px"], opacity: [1, 0] });
    if (matchMedia("(prefers-reduced-motion: reduce)").matches) return;
    for (const site of new Set(hearers.map((hearer) => nodes[hearer].site))) {
      const to = place(sites[site]);
      flash(svg("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y }), { opacity: [0.6, 0] });
      flash(svg("circle", { r: 5 }), { transform: [at(from), at(to)] });
    }
  }

  return { element, draw, fly };
}
