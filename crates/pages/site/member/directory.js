// Picking a member by name.

import { get, post } from "../shared/api.js";
import { action, field, h, show, showEach } from "../shared/dom.js";
import { isCalled, search } from "../shared/names.js";
import { plural, t } from "../shared/phrases.js";
import { wasLeft } from "./door.js";
import { me, personRow } from "./me.js";

const NAMES_SHOWN_MAX = 30;

/**
 * A view's `body` and `refresh`. `dealings` names the lists of `/v1/recent` whose members come first.
 * `linkTo(name)` is where picking a name leads, and Enter picks the first.
 */
export function directory(label, dealings, linkTo) {
  const rows = h("ul.rows", { "data-empty": t`No member has that name.` });
  const tally = h("small", { role: "status" });
  const asked = h("p.note", { role: "status" });
  let [names, recent, typed] = [[], new Set(), ""];

  const ask = async () => {
    await post("/v1/directory/refresh");
    asked.textContent = t`Any new members will appear here within a few minutes.`;
  };
  const newcomers = action(t`Ask the network for new members`, ask, ".plain");
  function find() {
    const found = search(names, typed);
    showEach(rows, found.slice(0, NAMES_SHOWN_MAX), (name) => personRow(linkTo(name), name, recent.has(name) && t`Recent`));
    show(tally, found.length, (count) => [plural(count, "member"), count > NAMES_SHOWN_MAX && t`. Type more of the name to see the rest.`]);
    // A near match may hide that the member who is meant has only just joined.
    newcomers.hidden = found.length > 0 && (!typed.trim() || isCalled(found[0], typed));
  }
  const oninput = (event) => {
    typed = event.target.value;
    find();
  };
  function onkeydown({ key }) {
    // The member's own name is not listed, and must not pick the nearest that is.
    const isOwn = isCalled(me.name, typed) && search([...names, me.name], typed)[0] === me.name;
    if (key === "Enter" && !isOwn) rows.querySelector("a")?.click();
  }
  const box = field(label, { type: "search", placeholder: t`Search by name`, autofocus: true, oninput, onkeydown });
  return {
    body: [box, rows, tally, newcomers, asked],
    async refresh() {
      if (!newcomers.hidden) {
        const [all, lately] = [await get("/v1/directory"), me.sellsOnly || wasLeft() ? {} : await get("/v1/recent")];
        recent = new Set(dealings.flatMap((kind) => lately[kind] ?? []));
        names = [...recent, ...all.filter((name) => name !== me.name && !recent.has(name)).sort(new Intl.Collator().compare)];
      }
      find();
    },
  };
}
