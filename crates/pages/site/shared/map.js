// Places from above, on a grid of kilometres. North is up. A page that draws one imports `map.css`.

import { h, show, svg } from "./dom.js";

const [WIDTH, HEIGHT] = [360, 300];
/** There is always this much empty map round the places, to put the next one on. */
const MARGIN_KM = 1;
const SPAN_MIN_KM = 5;
const GRID_KM = [1, 2, 5, 10, 20, 50, 100, 1000, 10_000];
/** With more places than this, they are drawn smaller. */
const LARGE_MAX = 24;
/** The size of a name's letter, and of a shape. */
const [LETTER_WIDTH, LETTER_HEIGHT, SHAPE_WIDTH] = [6, 11, 14];

const ZOOM_MIN = 1 / 16;
const NO_COVERAGE = { links: [], cut_off: [], faint: [] };

export const SHAPES = {
  relay: "M0-8L7 6H-7z",
  village: "M-6 7V-2L0-7L6-2V7z",
  market: "M0-8L8 0L0 8L-8 0z",
};

/** `zoom` is 1 for the closest view that shows every place, and less for a wider one. */
function frame(places, zoom = 1) {
  const extent = (axis) => {
    const all = places.length ? places.map((place) => place[axis]) : [0];
    const [low, high] = [Math.min(...all), Math.max(...all)];
    return { middle: (low + high) / 2, span: high - low + 2 * MARGIN_KM };
  };
  const [east, north] = [extent("east_km"), extent("north_km")];
  const scale = zoom * Math.min(WIDTH / Math.max(east.span, SPAN_MIN_KM), HEIGHT / north.span);
  const rounded = (km) => Math.round(km * 20) / 20;
  return {
    scale,
    point: ({ east_km, north_km }) => [WIDTH / 2 + (east_km - east.middle) * scale, HEIGHT / 2 - (north_km - north.middle) * scale],
    place: (x, y) => ({ east_km: rounded(east.middle + (x - WIDTH / 2) / scale), north_km: rounded(north.middle - (y - HEIGHT / 2) / scale) }),
  };
}

const isInside = ([x, y]) => Math.min(x, y, WIDTH - x, HEIGHT - y) >= SHAPE_WIDTH;

function grid({ scale, point, place }) {
  const step = GRID_KM.find((km) => km * scale >= 28) ?? GRID_KM.at(-1);
  const [low, high] = [place(0, HEIGHT), place(WIDTH, 0)];
  const marks = (axis) => Array.from({ length: (high[axis] - low[axis]) / step + 1 }, (_, count) => (Math.ceil(low[axis] / step) + count) * step);
  const at = (km) => point({ east_km: km, north_km: km });
  return svg("g", { class: "grid" },
    marks("east_km").map((km) => [svg("path", { d: `M${at(km)[0]} 0V${HEIGHT}` }), isInside([at(km)[0], HEIGHT / 2]) && svg("text", { x: at(km)[0] + 2, y: HEIGHT - 3 }, String(km))]),
    marks("north_km").map((km) => [svg("path", { d: `M0 ${at(km)[1]}H${WIDTH}` }), isInside([WIDTH / 2, at(km)[1]]) && svg("text", { x: 2, y: at(km)[1] - 2 }, String(km))]));
}

/** Each name goes beside its place, wherever it covers nothing. Villages come first and may cover a relay, and a name with no room is left out. */
function names(places, { point }, size) {
  const shapes = (isRelay) => places.filter(({ kind }) => (kind === "relay") === isRelay).map((place) => [...point(place), SHAPE_WIDTH * size, SHAPE_WIDTH * size]);
  const [taken, relays] = [shapes(false), shapes(true)];
  const isClearOf = (boxes) => ([x, y, width, height]) =>
    Math.abs(x - WIDTH / 2) < (WIDTH - width) / 2 && boxes.every(([x2, y2, width2, height2]) => 2 * Math.abs(x - x2) >= width + width2 || 2 * Math.abs(y - y2) >= height + height2);
  return places.toSorted((one, other) => (one.kind === "relay") - (other.kind === "relay")).map((place) => {
    const [[x, y], width] = [point(place), place.name.length * LETTER_WIDTH];
    const [across, down] = [(width + SHAPE_WIDTH * size) / 2 + 1, (LETTER_HEIGHT + SHAPE_WIDTH * size) / 2 + 1];
    const boxes = [[x, y + down], [x, y - down], [x + across, y], [x - across, y]].map((middle) => [...middle, width, LETTER_HEIGHT]).filter(isClearOf(taken));
    const box = boxes.find(isClearOf(relays)) ?? (place.kind !== "relay" && boxes[0]);
    return box && taken.push(box) && svg("text", { class: "name", x: box[0], y: box[1] }, place.name);
  });
}

/** `pin` is a position to mark. `onGround(position)` and `onPlace(place)` are called on a tap, if they are given. */
export function drawMap({ places, coverage = NO_COVERAGE, pin, onGround, onPlace }, view = frame(places)) {
  const size = places.length > LARGE_MAX ? 0.55 : 1;
  const line = ({ ends, faint }) => svg("path", { class: faint ? "link faint" : "link", d: `M${ends.map((end) => view.point(places[end])).join("L")}` });
  const mark = (place, index) => {
    const tone = coverage.cut_off.includes(index) ? "cut-off" : coverage.faint.includes(index) ? "faint" : "";
    const onclick = (event) => onPlace && (event.stopPropagation(), onPlace(place));
    return svg("g", { class: `place ${place.kind} ${tone}`, transform: `translate(${view.point(place)}) scale(${size})`, onclick },
      svg("title", {}, place.name),
      tone && svg("circle", { r: 12 }),
      svg("path", { d: SHAPES[place.kind] }));
  };
  // A relay often stands in a village. It is drawn beneath, so that it cannot hide it.
  const marks = places.map(mark).toSorted((one, other) => other.matches(".relay") - one.matches(".relay"));
  function onclick(event) {
    const { x, y } = new DOMPoint(event.clientX, event.clientY).matrixTransform(event.currentTarget.getScreenCTM().inverse());
    onGround?.(view.place(x, y));
  }
  return svg("svg", { class: "map", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Map", onclick },
    grid(view), coverage.links.map(line), marks, names(places, view, size),
    pin && svg("path", { class: "pin", d: "M-11 0H11M0-11V11", transform: `translate(${view.point(pin)})` }));
}

/**
 * A map to tap on, whose `draw` takes what `drawMap` does. It holds still, so that one tap can be judged from the
 * last, and moves only when it is zoomed or a place would be off it.
 */
export function steadyMap() {
  const picture = h("div");
  let [view, zoom, drawn] = [null, 1, null];
  function draw(what) {
    drawn = what;
    if (!view || !what.places.every((place) => isInside(view.point(place)))) view = frame(what.places, zoom);
    show(picture, [what, view.scale, view.place(0, 0)], () => drawMap(what, view));
  }
  function zoomBy(factor) {
    zoom = Math.max(ZOOM_MIN, Math.min(1, zoom * factor));
    view = null;
    draw(drawn);
  }
  const button = (label, factor) => h("button.plain.small", { type: "button", onclick: () => zoomBy(factor) }, label);
  return { draw, element: h("div.stack", {}, picture, h("div.spread", {}, button("Zoom out", 1 / 2), button("Zoom in", 2))) };
}
