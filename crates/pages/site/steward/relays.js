// Whether the valley is ready for a market, and the relays on a map and in a list.

import { get, post } from "../shared/api.js";
import { action, badge, field, form, h, show, showEach, svg, theirs } from "../shared/dom.js";
import { duration } from "../shared/format.js";
import { plural } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { SLIP, amend, desk } from "./desk.js";

const MAP_WIDTH = 600;
const MARGIN = 44;
/** With more relays than this, names would cover each other. */
const NAMED_MAX = 20;
/** Each clock should be right to two seconds. */
const CLOCKS_APART_S = 4;
const VERDICT_TONES = { ready: "good", not_ready: "bad", unknown: "waiting" };

function readiness({ verdict, summary, visits, notes }) {
  const visit = ({ relay, village, witness, reasons }) =>
    h("li", {}, h("a.row", { href: link("relay", { name: relay }) },
      h("div.grow", {}, h("strong", {}, theirs(relay)), h("small", {}, theirs(village), witness && " · witness"), h("span.wraps", {}, reasons.join(" ")))));
  return [
    h(`p.note.${VERDICT_TONES[verdict]}`, { role: "status" }, h("strong", {}, summary)),
    visits.length > 0 && h("ul.rows", { "aria-label": "Roofs to visit" }, visits.map(visit)),
    notes.map((note) => h("p.note.waiting", {}, theirs(note))),
  ];
}

function map(relays) {
  const [xs, ys] = [relays.map((relay) => relay.x_km), relays.map((relay) => -relay.y_km)];
  const [left, top] = [Math.min(...xs), Math.min(...ys)];
  const [across, down] = [Math.max(...xs) - left, Math.max(...ys) - top];
  const [scale, isNamed] = [MAP_WIDTH / Math.max(across, down, 0.1), relays.length <= NAMED_MAX];
  const r = isNamed ? 17 : 6;
  const dot = (relay, index) =>
    svg("g", { class: relay.health.tone, onclick: () => go("relay", { name: relay.relay }), transform: `translate(${(xs[index] - left) * scale} ${(ys[index] - top) * scale})` },
      svg("title", {}, relay.relay),
      svg("circle", { r }),
      svg("circle", { r, class: "left", pathLength: 100, "stroke-dasharray": `${relay.report?.airtime_left_percent ?? 0} 100`, transform: "rotate(-90)" }),
      isNamed && svg("text", { y: 38 }, relay.relay));
  const viewBox = [-MARGIN, -MARGIN / 2 - 4, across * scale + 2 * MARGIN, down * scale + 2 * MARGIN - 12].join(" ");
  return svg("svg", { class: "rings", viewBox, role: "img", "aria-label": "Map of the relays. The list below says the same." }, relays.map(dot));
}

function row({ relay, village, witness, report, ago, health }) {
  const said = report ? `${report.airtime_left_percent}% airtime left · ${report.queued} queued · heard ${ago}` : "No report yet";
  return h("li", {}, h("a.row", { href: link("relay", { name: relay }) },
    h("div.grow", {},
      h("span.spread.wraps", {}, h("strong", {}, theirs(relay)), badge(health.tone, health.words)),
      h("small", {}, theirs(village), witness && " · witness"), h("small.wraps", {}, said))));
}

function ago(heard_s) {
  const seconds = desk.now_s - heard_s;
  return seconds < 90 ? "just now" : `${duration(seconds)} ago`;
}

export function relays() {
  const [verdict, picture, list] = [h("div.stack"), h("div.card"), h("ul.rows")];
  async function refresh() {
    const all = await get("/v1/steward/relays");
    show(verdict, await get("/v1/steward/readiness"), readiness);
    show(picture, all, () => [map(all), h("small", {}, "Each ring shows how much of the hour's airtime is left.")]);
    showEach(list, all.map((relay) => ({ ...relay, ago: relay.report && ago(relay.report.heard_s) })), row);
  }
  const asking = action("Ask for fresh reports", () => post("/v1/steward/relays"), ".plain");
  return { title: "Relays", refresh, body: [verdict, picture, asking, h("small", {}, "A relay that dies or falls ill shows here within an hour, unasked. Otherwise each reports about once a day."), list, h("a", { href: link("addRelay") }, "Add a relay")] };
}

function clockWords([least, most]) {
  if (least > CLOCKS_APART_S) return `At least ${duration(least)} ahead of this handset’s. Set one of them right.`;
  if (most < -CLOCKS_APART_S) return `At least ${duration(-most)} behind this handset’s. Set one of them right.`;
  const doubt = Math.max(-least, most);
  return `Agrees with this handset’s, to within ${duration(doubt)}.${doubt > CLOCKS_APART_S ? " A quicker report would tell more." : ""}`;
}

function facts({ village, x_km, y_km, witness, report, vitals, ago }) {
  const fact = (name, words) => h("tr", {}, h("th", { scope: "row" }, name), h("td", {}, words));
  return h("table.facts", {}, h("tbody", {},
    fact("Place", [theirs(village), `, at ${x_km}, ${y_km} on the map`]),
    fact("Work", witness ? "Witnesses payments, and forwards" : "Forwards"),
    fact("Heard", report ? ago : "No report yet"),
    vitals && [
      fact("Battery", vitals.battery_percent === null ? "It has no gauge" : `${vitals.battery_percent}%`),
      fact("Clock", clockWords(vitals.clock_ahead_s)),
      fact("Version", [vitals.version, vitals.outdated && ", which is older than this handset’s"])],
    report && [
      fact("Airtime", `${report.airtime_left_percent}% left for this hour`),
      fact("Queue", `${report.queued} waiting to be sent`),
      fact("Charter", report.differs ? "It holds other amendments, and must be wiped, as docs/relay-setup.md says" : report.behind ? `Lacked ${plural(report.behind, "amendment")} when it was heard` : "Up to date")]));
}

export function relay({ name }) {
  const card = h("div.card");
  async function refresh() {
    const found = (await get("/v1/steward/relays")).find(({ relay }) => relay === name);
    if (!found) throw new Error("no relay has that name: go back and pick one");
    const seen = { ...found, ago: found.report && ago(found.report.heard_s) };
    show(card, seen, () => [h("p", {}, badge(seen.health.tone, seen.health.words)), facts(seen)]);
  }
  const asking = action("Ask for fresh reports", () => post("/v1/steward/relays"), ".plain");
  const replacing = h("a", { href: link("replace", { relay: name }) }, "It is dead or stolen: replace it");
  return { title: theirs(name), back: link("relays"), tab: "relays", refresh, body: [card, asking, replacing] };
}

export const replace = ({ relay }) => ({
  title: ["Replace ", theirs(relay)],
  back: link("relay", { name: relay }),
  tab: "relays",
  body: [
    h("p", {}, "For a relay that is dead or stolen. Its key stops counting, and a new one on the same roof takes its place. This cannot be undone."),
    form(({ card }) => amend("replace", { relay, card }),
      field("The new relay's slip", { name: "card", ...SLIP }, "It begins with “relay:”. Afterwards, give the new relay the charter from the Log."),
      h("button.danger", {}, "Replace this relay")),
  ],
});
