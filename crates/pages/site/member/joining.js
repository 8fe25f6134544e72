// Joining from a blank handset: make words, show the steward a code, scan theirs, and choose a PIN.

import { post } from "../shared/api.js";
import { largeCode, valuesIn } from "../shared/code.js";
import { field, form, h, theirs } from "../shared/dom.js";
import { rich, t } from "../shared/phrases.js";
import { teachWords } from "../shared/words.js";
import { newPinFields, withOnePin } from "./door.js";

const NAME_BYTES_MAX = 40;

/** `turnTo` shows a step, `ways` are buttons that lead elsewhere, and `finish(door, pin)` follows the PIN. */
export function joiningSteps({ turnTo, ways, finish }) {
  function apply() {
    async function submit(typed) {
      const name = typed.name.trim();
      if (!name || new Blob([name]).size > NAME_BYTES_MAX) throw new Error(`name: ${t`give a name of 1 to ${NAME_BYTES_MAX} letters, or fewer if they are not all plain Latin ones`}`);
      const { words } = await post("/v1/recovery/application");
      teachWords(words, turnTo, async () => resume(await post("/v1/joining", { name, words })));
    }
    turnTo(t`Joining`,
      h("p", {}, t`The handset will make 24 secret words for you. Have pen and paper ready.`),
      form(submit, field(t`Your name`, { name: "name" }, t`As other members will see it.`), h("button", {}, t`Make my words`)),
      ways.back());
  }

  function showCode({ code }, news) {
    const submit = ({ amendments }) => takeWelcome(valuesIn(amendments, "welcome")?.amendments ?? amendments);
    turnTo(t`Show this code to the steward`, news,
      h("p", {}, t`They scan it, and show you a code in return. Scan that with this phone’s camera.`),
      largeCode(code, t`Your code`),
      h("details", {}, h("summary", {}, t`No camera? Paste the steward’s code`),
        form(submit, field(t`The steward’s code, as text`, { name: "amendments", class: "slip", rows: 4, spellcheck: "false" }), h("button", {}, t`Continue`))),
      ways.file(), ways.back());
  }

  function askPin({ name }) {
    const submit = async (typed) => finish(await post("/v1/joining/pin", withOnePin(typed)), typed.new_pin);
    turnTo(t`You are a member`,
      h("p", {}, rich`Welcome, ${h("strong", {}, theirs(name))}. Choose a PIN, so that only you can read your texts and spend your money.`),
      form(submit, newPinFields(), h("button", {}, t`Start`)));
  }

  async function takeWelcome(amendments) {
    const joining = await post("/v1/joining/welcome", { amendments });
    if (!joining) throw new Error(`amendments: ${t`nobody has applied on this handset: pair this phone with the one that showed the steward a code`}`);
    resume(joining, h("p.note", { role: "status" }, t`That code is taken, and does not admit you yet. Scan the steward’s next one.`));
  }

  const resume = (joining, news) => (joining.admitted ? askPin(joining) : showCode(joining, news));
  return { apply, resume, takeWelcome };
}
