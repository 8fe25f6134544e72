// Picking a member by name.

import { get, post } from "../shared/api.js";
import { action, field, h, show, showEach } from "../shared/dom.js";
import { folded, plural } from "../shared/format.js";
import { wasLeft } from "./door.js";
import { me, personRow } from "./me.js";

const NAMES_SHOWN_MAX = 30;

/**
 * A view's `body` and `refresh`. `dealings` names the lists of `/v1/recent` whose members come first.
 * `linkTo(name)` is where picking a name leads, and Enter picks the first.
 */
export function directory(label, dealings, linkTo) {
  const rows = h("ul.rows", { "data-empty": "No member has that name." });
  const tally = h("small", { role: "status" });
  const asked = h("p.note", { role: "status" });
  let [names, recent, wanted] = [[], new Set(), ""];

  const ask = async () => {
    await post("/v1/directory/refresh");
    asked.textContent = "Any new members will appear here within a few minutes.";
  };
  const newcomers = action("Ask the network for new members", ask, ".plain");
  function search() {
    const found = names.filter((name) => folded(name).includes(wanted));
    found.sort((one, other) => folded(other).startsWith(wanted) - folded(one).startsWith(wanted));
    showEach(rows, found.slice(0, NAMES_SHOWN_MAX), (name) => personRow(linkTo(name), name, recent.has(name) && "Recent"));
    show(tally, found.length, (count) => [plural(count, "member"), count > NAMES_SHOWN_MAX && ". Type more of the name to see the rest."]);
    newcomers.hidden = found.length > 0;
  }
  const oninput = (event) => {
    wanted = folded(event.target.value);
    search();
  };
  const onkeydown = (event) => event.key === "Enter" && rows.querySelector("a")?.click();
  const box = field(label, { type: "search", placeholder: "Search by name", autofocus: true, oninput, onkeydown });
  return {
    body: [box, rows, tally, newcomers, asked],
    async refresh() {
      if (!newcomers.hidden) {
        const [all, lately] = [await get("/v1/directory"), me.sellsOnly || wasLeft() ? {} : await get("/v1/recent")];
        recent = new Set(dealings.flatMap((kind) => lately[kind] ?? []));
        names = [...recent, ...all.filter((name) => name !== me.name && !recent.has(name)).sort(new Intl.Collator().compare)];
      }
      search();
    },
  };
}
