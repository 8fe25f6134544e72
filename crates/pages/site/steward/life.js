// @ts-check
// A household that has moved house, and closing the account of a member who has died or vanished.

import { post } from "../shared/api.js";
import { valuesIn } from "../shared/code.js";
import { action, choice, field, form, h, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { go, link } from "../shared/shell.js";
import { SLIP, amend, desk } from "./desk.js";

const MEMBERS = { back: link("members"), tab: "members" };

/** @param {{ name: string }} values */
export function relocate({ name }) {
  const spots = desk.spots.map((/** @type {string} */ spot) => [spot, spot]);
  const body = [
    h("p", {}, "Everyone who shares the handset of ", h("strong", {}, theirs(name)), " moves with it. They keep their witnesses, so their payments from home are slower if they move far."),
    form((/** @type {{ home: string }} */ { home }) => amend("relocate", { member: name, home }),
      choice("Their new village", "home", [["", "Pick one"], ...spots], ""), h("button", {}, "Record the move")),
  ];
  return { title: "Moving house", ...MEMBERS, body };
}

function askConsent() {
  /** @param {{ slip: string }} typed */
  async function submit(typed) {
    const slip = valuesIn(typed.slip, "close")?.slip ?? typed.slip;
    await post("/v1/steward/closure", { slip });
    go("close", { slip });
  }
  return [
    h("p", {}, "Your deputy must agree. On their own handset, under More, they press “Close an account”, and give the name, the balance and who is to get it. Scan the code that they show you."),
    form(submit, field("Their code, as text", { name: "slip", ...SLIP }, "If you have no camera."), h("button", {}, "Continue")),
  ];
}

/** @param {string} slip */
async function closing(slip) {
  const { member, heir, amount } = await post("/v1/steward/closure", { slip });
  return [
    h("p.note", {}, "This closes the account of ", h("strong", {}, theirs(member)), `, and gives its ${money(amount)} to `, h("strong", {}, theirs(heir)), ". Your deputy has signed it."),
    h("p", {}, "If they turn up, you can let them come back, but only the heir can give the money back."),
    action("Close the account", () => amend("close", { slip }), ".danger"),
  ];
}

/** @param {{ slip?: string }} values */
export const close = async ({ slip }) => ({ title: "Close an account", ...MEMBERS, body: slip ? await closing(slip) : askConsent() });
