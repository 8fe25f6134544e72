// The wards and the weak places, or why the plan cannot work.

import { get } from "../shared/api.js";
import { h, sentence, theirs } from "../shared/dom.js";
import { drawMap } from "../shared/map.js";
import { plural } from "../shared/phrases.js";
import { link } from "../shared/shell.js";
import { next, obstacles, plan } from "./plan.js";

const TONES = { copes: "good", tight: "waiting", overloaded: "bad" };

export const headline = (verdict) => h(`p.note.${TONES[verdict.outlook]}`, {}, verdict.headline);

const names = (list) => theirs(list.join(", "));

const ward = ({ villages, members, witnesses }) =>
  h("li", {}, h("div.row", {}, h("div.grow", {},
    h("strong.wraps", {}, names(villages)), h("small.wraps", {}, `Up to ${plural(members, "member")}, witnessed by `, names(witnesses)))));

const loss = ({ relay, villages, members_cut_off, members_without_quorum: stopped, members_halted_by_a_power_cut: halted }) =>
  h("p.note.waiting", {}, "If ", theirs(relay), " fails, ",
    members_cut_off ? ["it cuts off ", names(villages)] : `${plural(stopped || halted, "member")} cannot pay${stopped ? "" : " after a power cut"}`,
    ". Put another relay near it.");

function weakPlaces({ faint, losses }) {
  const found = [
    faint.length > 0 && h("p.note.waiting", {}, "A hill in the way could cut off ", names(faint), ". Try the radio there before you build, or put a relay nearer."),
    ...losses.map(loss),
  ].filter(Boolean);
  return found.length ? found : h("p", {}, "None. Any one relay can fail, and no place rests on faint links.");
}

const review = ({ members, wards, plan: advice }) => [
  headline(advice.verdict),
  h("small", {}, `Links are guessed from distances. With every vacancy filled there are ${plural(members, "member")}, and a busy hour has about ${plural(advice.payments, "payment")}.`),
  advice.verdict.reasons.map((reason) => h("p", {}, theirs(reason))),
  h("h2", {}, "Weak places"),
  weakPlaces(advice),
  h("h2", {}, "Wards"),
  h("small", {}, "A ward is a group of neighbours whose payments are signed by the same seven relays. Any five of those are enough."),
  h("ul.rows", {}, wards.map(ward)),
  next("found", "rehearse, or found"),
];

export const refusal = () => [
  h("h2", {}, "This plan cannot work"),
  obstacles("bad"),
  h("div.pair", {}, ["map", "members"].map((view) => h("a.button.plain", { href: link(view) }, `Back to the ${view}`))),
];

export function check() {
  const verdict = h("div.stack", { role: "status" });
  const tell = (...parts) => verdict.replaceChildren(h("div.stack", {}, parts));
  tell(plan.coverage.obstacles.length ? refusal() : h("p.note", {}, "Working out the wards, and simulating a market. A large valley takes a few minutes."));
  if (!plan.coverage.obstacles.length) get("/v1/review").then((found) => tell(review(found)), (error) => tell(h("p.problem", {}, sentence(error))));
  return { title: "Check", body: h("div.columns", {}, drawMap({ places: plan.proposal.places, coverage: plan.coverage }), verdict) };
}
