// Changes to the exchange's size and keeping: room, households, leaving, another relay, another steward.

import { get, post } from "../shared/api.js";
import { valuesIn } from "../shared/code.js";
import { action, choice, field, form, h, show, theirs } from "../shared/dom.js";
import { money, plainDigits, readMoney } from "../shared/format.js";
import { steadyMap } from "../shared/map.js";
import { plural } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { followList } from "./admit.js";
import { SLIP, amend, desk } from "./desk.js";
import { close, relocate } from "./life.js";

const MEMBERS = { back: link("members"), tab: "members" };

const LABELS = { count: "How many more", x_km: "East, km", y_km: "North, km" };

function readNumber(typed, name, pattern, example) {
  const text = plainDigits(typed).replace(",", ".").replace("−", "-");
  if (!pattern.test(text)) throw new Error(`${name}: “${LABELS[name]}” is not a number that can be used: type one like ${example}`);
  return Number(text);
}

function room() {
  const spots = desk.spots.map((spot) => [spot, `${spot} (room for ${desk.vacancies[spot] ?? 0})`]);
  const body = [
    h("p", {}, "Make room some days before it is needed, so that every handset has heard of it by then."),
    form(({ home, count }) => amend("room", { home, count: readNumber(count, "count", /^\d{1,4}$/, "10") }),
      choice("Village", "home", spots),
      field(LABELS.count, { name: "count", inputmode: "numeric", value: 10 }, `The whole exchange can take ${desk.room_left} more.`),
      h("button", {}, "Make room")),
  ];
  return { title: "Make room", ...MEMBERS, body };
}

async function lodge({ household, application }) {
  const submit = (typed) => amend("join", {
    name: typed.name.trim(),
    household,
    limit: readMoney(typed.limit, "limit"),
    application: application ?? valuesIn(typed.application, "lodge")?.application ?? typed.application,
  });
  const body = [
    h("p", {}, "They will share the handset of ", h("strong", {}, theirs(household)), ", with an account and a PIN of their own. Afterwards they enter their words on it, under More."),
    followList(form(submit,
      field("Name", { name: "name" }, "As everyone will see it in the directory."),
      field("Credit limit", { name: "limit", inputmode: "decimal", value: "0.00" }, `How far below zero they may go, in ${desk.currency}.`),
      !application && field("Their code, as text", { name: "application", ...SLIP }, "Or scan it with this phone’s camera. They make it on that handset, under More."),
      h("button", {}, "Admit to the household")), await get("/v1/steward/expected")),
  ];
  return { title: "Join a household", ...MEMBERS, body };
}

function leavingState({ member, left, leaving }) {
  const stay = (label) => action(label, () => amend("leave", { member, leaving: false }), ".plain");
  if (left) return [h("p.note", {}, "They have left, with a balance of zero."), stay("Let them come back")];
  if (leaving?.balance) {
    return [h("p.note.waiting", {}, `They cannot leave with a balance of ${money(leaving.balance)}. Let them stay and settle it, and then begin again.`), stay("Let them stay"),
      leaving.balance > 0 ? h("a", { href: link("close") }, "They have died or vanished: close the account")
        : h("p", {}, "If they have died or vanished, the fund or a relative can pay the debt into their account once you have let them stay.")];
  }
  if (leaving?.balance === 0) {
    return [h("p.note.waiting", {}, "The balance is zero, so the desk will record that they have left. A steward must hand over first."), stay("Let them stay")];
  }
  if (leaving) {
    return [h("p.note.waiting", {}, `Checking the balance, with ${plural(leaving.wards_left, "ward")} still to answer. A half-done payment, or two relays of one ward that are down, will hold this up.`), stay("Let them stay")];
  }
  return [
    h("p", {}, "A member can leave only at a balance of zero. This stops new payments from and to them, and asks every ward for the balance. You can undo it."),
    action("Let them leave", () => post("/v1/steward/leave", { member, leaving: true }), ".danger"),
  ];
}

function leave({ name }) {
  const state = h("div.stack");
  async function refresh() {
    const found = (await get("/v1/steward/members")).find(({ member }) => member === name);
    if (!found) throw new Error("no member has that name: go back and pick one");
    show(state, found, leavingState);
  }
  return { title: ["Leaving: ", theirs(name)], back: link("member", { name }), tab: "members", refresh, body: state };
}

async function newRelayForm() {
  const places = (await get("/v1/steward/relays")).map(({ relay, x_km, y_km }) => ({ name: relay, kind: "relay", east_km: x_km, north_km: y_km }));
  const km = (typed, name) => readNumber(typed[name], name, /^-?\d+(\.\d+)?$/, "3.2");
  const submit = (typed) => amend("add-relay", { name: typed.name.trim(), x_km: km(typed, "x_km"), y_km: km(typed, "y_km"), card: typed.card });
  const element = form(submit,
    h("div.pair", {}, field(LABELS.x_km, { name: "x_km" }), field(LABELS.y_km, { name: "y_km" })),
    field("Name", { name: "name" }),
    field("The relay's slip", { name: "card", ...SLIP }, "What “harrow keys relay” printed on it, beginning with “relay:”. Afterwards, give the relay the charter from the Log."),
    h("button", {}, "Add the relay"));
  const map = steadyMap();
  function onGround(pin) {
    [element.elements.x_km.value, element.elements.y_km.value] = [pin.east_km, pin.north_km];
    map.draw({ places, pin, onGround });
  }
  map.draw({ places, onGround });
  const why = `Tap the map where it stands. It will forward for others, and witness for nobody. The exchange can take ${plural(desk.spare_relays, "more relay")}.`;
  return [h("p", {}, why), map.element, element];
}

async function addRelay() {
  const body = desk.spare_relays ? await newRelayForm() : h("p.note.waiting", {}, "Every relay number that was set aside at the founding is in use.");
  return { title: "Add a relay", back: link("relays"), tab: "relays", body };
}

function askSuccessor(view) {
  async function submit(typed) {
    const slip = valuesIn(typed.slip, "succeed")?.slip ?? typed.slip;
    await post("/v1/steward/successor", { slip });
    go(view, { slip });
  }
  return [
    h("p", {}, "The next steward, or your deputy, makes a key on their own handset, under More, and shows you a code. Scan it with this phone’s camera. To change only the key, do the same on this handset."),
    form(submit, field("Their code, as text", { name: "slip", ...SLIP }, "If you have no camera."), h("button", {}, "Continue")),
  ];
}

const LOG = { back: link("log"), tab: "log" };

const successorOf = async (slip) => (await post("/v1/steward/successor", { slip })).member;

const naming = (member, slip) => [
  h("p", {}, "You stay the steward, and ", h("strong", {}, theirs(member)), " becomes your deputy. They can then take over at any time, without your key."),
  action("Name as deputy", () => amend("deputy", { slip })),
];

const deputy = async ({ slip }) => ({ title: "Name a deputy", ...LOG, body: slip ? naming(await successorOf(slip), slip) : askSuccessor("deputy") });

function handingOver(member, slip) {
  async function submit({ sure }) {
    if (!sure) throw new Error("sure: a handover cannot be undone: if you mean it, answer “Yes” first");
    await post("/v1/steward/hand-over", { slip });
    // These pages close with the handover, so what follows is on the member's own.
    location.assign(`/${link("handed")}`);
  }
  return [
    h("p", {}, "The steward will be ", h("strong", {}, theirs(member)), ", on their handset. Your key will sign nothing more, and only they can hand the stewardship back."),
    form(submit, choice("Hand over for good?", "sure", [["", "No"], ["yes", "Yes"]]), h("button.danger", {}, "Hand over")),
  ];
}

const handOver = async ({ slip }) => ({ title: "Hand over", ...LOG, body: slip ? handingOver(await successorOf(slip), slip) : askSuccessor("handOver") });

/** Where a scanned code leads. It does not say which office is meant. */
async function succeed({ slip }) {
  if (!slip) return handOver({});
  const instead = h("a", { href: link("handOver", { slip }) }, "Hand the stewardship over instead");
  return { title: "Deputy or steward", ...LOG, body: [naming(await successorOf(slip), slip), instead] };
}

export const growthViews = { room, lodge, leave, close, relocate, addRelay, succeed, deputy, handOver };
