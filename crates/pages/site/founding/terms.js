// What the exchange and its money are called.

import { choice, field, form, h } from "../shared/dom.js";
import { keepDraft, withDraft } from "../shared/drafts.js";
import { go } from "../shared/shell.js";
import { change, foundedNote, plan } from "./plan.js";

/** The preamble that each firmware sends, in symbols at SF7 to SF10. */
const FIRMWARES = [["8,8,8,8", "Rebuilt (recommended)"], ["32,32,16,16", "MeshCore as published"]];

export function terms() {
  const { name, currency, room_per_village, radio } = plan.proposal.terms;
  const preamble = radio.preamble_symbols.join();
  async function submit(typed) {
    if (!/^\d+$/.test(typed.room.trim())) throw new Error("room: give the room as a whole number, like 10");
    const terms = { name: typed.name.trim(), currency: typed.currency.trim(), room_per_village: Number(typed.room) };
    await change((proposal) => {
      Object.assign(proposal.terms, terms);
      if (typed.firmware) proposal.terms.radio.preamble_symbols = typed.firmware.split(",").map(Number);
    });
    keepDraft("terms");
    go("map");
  }
  return {
    title: "A new exchange",
    body: [
      foundedNote() || h("p", {}, "Go through the tabs in order. Nothing is final until the last, and you can rehearse first."),
      withDraft("terms", form(submit,
        field("Name of the exchange", { name: "name", value: name }, "Such as “Fell Valley Exchange”."),
        field("Name of the currency", { name: "currency", value: currency }, "Such as “Fells”."),
        field("Room in each village", { name: "room", inputmode: "numeric", value: room_per_village }, "How many can join there, besides the members whom you list."),
        FIRMWARES.some(([symbols]) => symbols === preamble) && [
          choice("The handsets’ modem firmware", "firmware", FIRMWARES, preamble),
          h("small", {}, "The published firmware takes a fifth more airtime, which only a small exchange can spare. See docs/handset.md. For a rehearsal, either will do.")],
        h("button", {}, "Save, and go on to the map"))),
      h("small", {}, "The plan is kept in ", h("code", {}, plan.folder), "."),
    ],
  };
}
