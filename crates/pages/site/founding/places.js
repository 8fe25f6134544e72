// Putting relays, villages and markets on the map. A tap fills in the form, which can also be typed into.

import { post } from "../shared/api.js";
import { action, announce, badge, choice, field, form, h, show, showEach, svg, theirs } from "../shared/dom.js";
import { plainDigits } from "../shared/format.js";
import { SHAPES, steadyMap } from "../shared/map.js";
import { plural } from "../shared/phrases.js";
import { importer } from "../shared/sheets.js";
import { change, foundedNote, next, obstacles, ofKind, plan } from "./plan.js";

const KINDS = { relay: "Relay", village: "Village", market: "Market" };

const shape = (kind) => svg("svg", { class: `key place ${kind}`, viewBox: "-9 -9 18 18", "aria-hidden": "true" }, svg("path", { d: SHAPES[kind] }));

function kilometres(typed, name) {
  const text = plainDigits(typed[name]).replace(",", ".").replace("−", "-");
  if (!text || !Number.isFinite(Number(text))) throw new Error(`${name}: tap the map, or give both distances in kilometres, like 1.5`);
  return Number(text);
}

function freeName(kind, places) {
  for (let number = 1; ; number++) if (!places.some(({ name }) => name === `${KINDS[kind]} ${number}`)) return `${KINDS[kind]} ${number}`;
}

/** With no `place`, the old one is removed. What refers to it by name follows it. */
function replace({ places, members }, old, place) {
  const index = places.findIndex(({ name, kind }) => name === old.name && kind === old.kind);
  if (index < 0) throw new Error("that place has gone from the plan: reload the page");
  places.splice(index, 1, ...(place ? [place] : []));
  const name = place?.kind === old.kind ? place.name : "";
  if (old.kind === "market") places.filter(({ market }) => market === old.name).forEach((village) => (village.market = name));
  if (old.kind === "village" && name) members.filter(({ village }) => village === old.name).forEach((member) => (member.village = name));
}

const extras = ({ kind, market, card }) => [
  kind === "village" && ofKind("market").length > 1
    && choice("Its market", "market", [["", "The nearest"], ...ofKind("market").map(({ name }) => [name, name])], market),
  kind === "relay" && h("details", {}, h("summary", {}, "Give it a key that was made elsewhere"),
    field("Its slip", { name: "card", value: card, class: "slip" }, "What “harrow keys relay” printed on it. If left empty, the founding makes a key here.")),
];

async function previewPlaces(file) {
  const places = await post("/v1/import/places", file);
  const accept = () => change((proposal) => Object.assign(proposal, { places })).then(() => `The map has ${plural(places.length, "place")}.`);
  return { summary: [`${plural(places.length, "place")} will replace the ${plan.proposal.places.length} on the map.`], accept };
}

export function places() {
  const [map, editor, state, list] = [steadyMap(), h("div.card"), h("div.stack", { role: "status" }), h("ul.rows", { "data-empty": "Nothing is on the map yet." })];
  let pin;

  function onGround(position) {
    const { elements } = editor.querySelector("form");
    [pin, elements.east.value, elements.north.value] = [position, position.east_km, position.north_km];
    refresh();
  }

  /** With no `old`, the form adds a place of this kind. */
  function edit(old, kind = old.kind) {
    const finish = (words, kind) => (announce(words), edit(null, kind), refresh());
    async function submit(typed) {
      const place = { kind: typed.kind, east_km: kilometres(typed, "east"), north_km: kilometres(typed, "north") };
      Object.assign(place, { market: typed.market ?? old?.market, card: typed.card?.trim(), other: old?.other });
      await change((proposal) => {
        place.name = typed.name.trim() || freeName(place.kind, proposal.places);
        if (old) replace(proposal, old, place);
        else proposal.places.push(place);
      });
      finish(`${place.name} is on the map.`, place.kind);
    }
    const remove = () => change((proposal) => replace(proposal, old)).then(() => finish(`${old.name} is removed.`, kind));
    pin = old;
    editor.replaceChildren(h("div.stack", {},
      h("h2", {}, old ? ["Change ", theirs(old.name)] : "Add a place"),
      h("small", {}, old ? "Tap the map to move it." : "Tap the map where it stands, or type how far it is from any point that you choose."),
      form(submit,
        h("div.pair", {}, choice("Kind", "kind", Object.entries(KINDS), kind), field("Name", { name: "name", value: old?.name })),
        h("div.pair", {}, field("East, km", { name: "east", value: old?.east_km }), field("North, km", { name: "north", value: old?.north_km })),
        old && extras(old),
        h("button", {}, old ? "Save" : "Add")),
      old && h("div.pair", {}, action("Remove", remove, ".danger"), action("Cancel", () => finish("", kind), ".plain"))));
  }

  const pick = (place) => (edit(place), refresh(), map.element.scrollIntoView({ block: "nearest" }));
  const row = ({ place, cutOff, faint }) =>
    h("li", {}, h("button.row", { onclick: () => pick(place) }, shape(place.kind),
      h("span.grow", {}, h("strong", {}, theirs(place.name)), h("small.wraps", {}, `${KINDS[place.kind]} at ${place.east_km}, ${place.north_km}`)),
      cutOff ? badge("bad", "Out of reach") : faint && badge("waiting", "Faint")));

  function refresh() {
    const { coverage, proposal: { places } } = plan;
    map.draw({ places, coverage, pin, onGround, onPlace: pick });
    show(state, coverage.obstacles, (found) => (found.length ? obstacles("waiting") : h("p.note.good", {}, "Every place is within reach.")));
    showEach(list, places.map((place, index) => ({ place, cutOff: coverage.cut_off.includes(index), faint: coverage.faint.includes(index) })), row);
  }

  const importing = importer("Import places from a spreadsheet", "Columns: name, kind (relay, village or market), and either latitude and longitude, or east_km and north_km. It replaces the map.", previewPlaces);
  const key = h("small", {}, Object.keys(KINDS).map((kind) => [shape(kind), ` ${kind} `]), "· The grid is in kilometres. Lines are radio links, guessed from distance, and the dotted ones are faint.");
  edit(null, plan.proposal.places.length ? "relay" : "village");
  const body = h("div.columns", {}, h("div.stack", {}, map.element, key), h("div.stack", {}, editor, state, importing, list, next("members", "members")));
  return { title: "Map", refresh, body: [foundedNote(), body] };
}
