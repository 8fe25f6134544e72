// The wards and the weak places, or why the plan cannot work.

import { get } from "../shared/api.js";
import { h, sentence, theirs } from "../shared/dom.js";
import { plural } from "../shared/format.js";
import { drawMap } from "../shared/map.js";
import { link } from "../shared/shell.js";
import { next, obstacles, plan } from "./plan.js";

/** The model knows no collisions, so a relay is in trouble well before it is full. */
const LOAD_MAX = 0.6;

const names = (list) => theirs(list.join(", "));
const percent = (share) => `${Math.round(100 * share)}%`;

const ward = ({ villages, members, witnesses }) =>
  h("li", {}, h("div.row", {}, h("div.grow", {},
    h("strong.wraps", {}, names(villages)), h("small.wraps", {}, `Up to ${plural(members, "member")}, witnessed by `, names(witnesses)))));

const loss = ({ relay, villages, members_cut_off, members_without_quorum }) =>
  h("p.note.waiting", {}, "If ", theirs(relay), " fails, ",
    members_cut_off ? ["it cuts off ", names(villages)] : `${plural(members_without_quorum, "member")} cannot pay`, ". Put another relay near it.");

function weakPlaces({ faint, losses, bottlenecks, sitings: [siting] }) {
  const busy = bottlenecks.filter(({ load }) => load > LOAD_MAX);
  const found = [
    faint.length > 0 && h("p.note.waiting", {}, "A hill in the way could cut off ", names(faint), ". Try the radio there before you build, or put a relay nearer."),
    ...losses.map(loss),
    busy.length > 0 && h("p.note.waiting", {}, "On a busy market day, airtime will run short at ", names(busy.map(({ relay }) => relay)), ". Payments go first, and texts will wait.",
      siting && [" One more relay would help most at ", theirs(siting.at), "."]),
  ].filter(Boolean);
  return found.length ? found : h("p", {}, "None. Any one relay can fail, and no place rests on faint links.");
}

const review = ({ members, wards, plan: advice }) => [
  h("p.note.good", {}, "This plan can work, as far as distances can tell."),
  h("h2", {}, "Weak places"),
  weakPlaces(advice),
  advice.bottlenecks.slice(0, 1).map(({ relay, load }) => h("small", {},
    `With every vacancy filled there are ${plural(members, "member")}, and a busy hour has about ${plural(advice.payments, "payment")}. The busiest relay, `, theirs(relay), `, then needs ${percent(load)} of its airtime.`)),
  h("h2", {}, "Wards"),
  h("small", {}, "A ward is a group of neighbours whose payments are signed by the same seven relays. Any five of those are enough."),
  h("ul.rows", {}, wards.map(ward)),
  next("found", "rehearse, or found"),
];

export const refusal = () => [h("h2", {}, "This plan cannot work"), obstacles("bad"), h("a.button.plain", { href: link("map") }, "Back to the map")];

export function check() {
  const verdict = h("div.stack", { role: "status" });
  const tell = (...parts) => verdict.replaceChildren(h("div.stack", {}, parts));
  tell(plan.coverage.obstacles.length ? refusal() : h("p.note", {}, "Working out the wards. A large valley takes a minute."));
  if (!plan.coverage.obstacles.length) get("/v1/review").then((found) => tell(review(found)), (error) => tell(h("p.problem", {}, sentence(error))));
  return { title: "Check", body: h("div.columns", {}, drawMap({ places: plan.proposal.places, coverage: plan.coverage }), verdict) };
}
