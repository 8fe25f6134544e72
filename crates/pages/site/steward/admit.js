// Admitting a newcomer: scan their code, say where they live, and show them a code in return.

import { get, post } from "../shared/api.js";
import { largeCode, valuesIn } from "../shared/code.js";
import { choice, field, form, h, sentence, show, theirs } from "../shared/dom.js";
import { money, readMoney } from "../shared/format.js";
import { spelling } from "../shared/names.js";
import { plural } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { SLIP, STARTING, desk, onceReleased, savingCharter, state } from "./desk.js";

const FRAME = { back: link("members"), tab: "members" };

const welcomeFor = ({ application, edition }) => post("/v1/steward/welcome", { application, edition: Number(edition) || 0 });

function askCode() {
  async function submit({ application }) {
    const shown = valuesIn(application, "admit") ?? { application };
    await welcomeFor(shown);
    go("admit", shown);
  }
  return [
    h("p.note", {}, "Ask them to press “I want to join” on their blank handset, and scan the code that it shows with this phone’s camera."),
    form(submit,
      field("Their code, as text", { name: "application", ...SLIP }, "If you have no camera. Never ask for their recovery words."),
      h("button", {}, "Continue")),
  ];
}

/** Makes a newcomer's form follow the founding's list. What it fills in for a listed name goes again when that name does. */
export function followList(element, expected) {
  const { name, home, limit } = element.elements;
  const [note, waiting] = [h("small", { role: "status" }), expected.filter(({ balance }) => balance).length];
  let listed, unlisted;
  function follow() {
    const found = expected.find((one) => spelling(one.name) === spelling(name.value));
    if (!listed) unlisted = [limit.value, home?.value];
    if (found !== listed) {
      const values = found ? [money(found.limit), found.home] : unlisted;
      limit.value = values[0];
      if (home) home.value = values[1];
    }
    listed = found;
    note.textContent = found ? `They are on the founding’s list, with an opening balance of ${money(found.balance)}.`
      : waiting ? `This name is not on the founding’s list, so they start at 0.00. If they are one of the ${plural(waiting, "listed member")} for whom a balance waits, pick that name.` : "";
  }
  name.setAttribute("list", "expected");
  name.after(h("datalist", { id: "expected" }, expected.map((one) => h("option", { value: one.name }))), note);
  name.addEventListener("input", follow);
  follow();
  return element;
}

async function terms({ name = "", application, edition }) {
  const expected = await get("/v1/steward/expected");
  const vacancies = { ...Object.fromEntries(expected.map(({ home }) => [home, "listed members"])), ...desk.vacancies };
  const homes = Object.entries(vacancies).map(([spot, room]) => [spot, `${spot} (room for ${room})`]);
  if (!homes.length) return { body: h("p.note.waiting", {}, "Every vacancy has been filled. ", h("a", { href: link("room") }, "Make room for more members")) };
  async function submit(typed) {
    await post("/v1/steward/admit", { name: typed.name.trim(), home: typed.home, limit: readMoney(typed.limit, "limit"), application });
    go("welcome", { application, edition }, { replace: true });
  }
  const element = form(submit,
    field("Name", { name: "name", value: name }, "As everyone will see it in the directory."),
    choice("Village", "home", homes),
    field("Credit limit", { name: "limit", inputmode: "decimal", value: "0.00" }, `How far below zero they may go, in ${desk.currency}.`),
    h("p.note.waiting", { role: "status" }),
    h("button", {}, "Admit"));
  followList(element, expected);
  function refresh() {
    element.querySelector("button").disabled = !desk.ready;
    show(element.querySelector(".note"), desk.ready, (ready) => !ready && `${STARTING} The button will come on by itself.`);
  }
  return { body: element, refresh };
}

/** A code that has been admitted already leads to its welcome again. */
export async function admit(shown) {
  if (shown.application && (await welcomeFor(shown))) return welcome(shown);
  return { title: "Admit a member", ...FRAME, ...(shown.application ? await terms(shown) : { body: askCode() }) };
}

function codesInTurn(codes) {
  const step = h("div.stack");
  const turnTo = (place) => show(step, place, () => [
    h("p", {}, codes.length > 1 ? `Their handset has missed some news, so there are ${codes.length} codes for them to scan. This is number ${place + 1}.`
      : "Now they scan this with their phone’s camera."),
    largeCode(codes[place], "Welcome code"),
    codes.length > 1 && h("button.plain", { onclick: () => turnTo((place + 1) % codes.length) }, place + 1 < codes.length ? "Next code" : "First code again"),
  ]);
  turnTo(0);
  return step;
}

const asFile = () => [
  h("p", {}, "Their handset’s charter is too old for a code to bring it up to date. Send this file to their phone, for “The steward gave me a file”."),
  savingCharter(),
];

export function welcome(shown) {
  const progress = h("p.spread", { role: "status" });
  const note = h("p.note.waiting", { role: "status" }, "Their code will show here once five relays have noted the admission.");
  const step = h("div.stack", {}, note);
  const after = [
    h("small", {}, "It is in force once five of their seven witnesses have confirmed it. That can take some minutes, and neither of you need wait."),
    h("a.button.plain", { href: link("members") }, "Done"),
  ];
  let found;
  const refresh = () => found && show(progress, desk.amendments[found.number - 1], (entry) => [h("strong", {}, theirs(found.name), " is admitted"), entry && state(entry)]);
  async function fetchCodes() {
    found = await onceReleased(() => welcomeFor(shown), note);
    if (!found) throw new Error("nobody has been admitted with that code: scan it again");
    const forPocket = h("p.note", {}, "A pocket handset has no camera. On that they type their member’s number: ", h("strong", {}, String(found.member)));
    step.replaceChildren(...(found.codes.length ? [codesInTurn(found.codes)] : asFile()), forPocket);
    refresh();
  }
  fetchCodes().catch((error) => (note.textContent = `${sentence(error)} Reload this page to try again.`));
  return { title: "Welcome", ...FRAME, refresh, body: [progress, step, after] };
}
