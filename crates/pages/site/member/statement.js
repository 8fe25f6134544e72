// @ts-check
// The statement: all of it or a month's, with the balance after each line.

import { get } from "../shared/api.js";
import { action, badge, choice, field, h, show, showEach, theirs } from "../shared/dom.js";
import { money, monthsUntil, plainDigits } from "../shared/format.js";
import { t } from "../shared/phrases.js";
import { link, wake } from "../shared/shell.js";
import { ZONE, exportStatement, me, personRow, stateBadge, time } from "./me.js";
import { asSaved } from "./shelf.js";

/**
 * @typedef {{ at_s: number, made_s: number | null, stamped_s: number | null, with: string, amount: number, balance: number | null,
 *   state: string, moved: boolean, note: string, id: number | null, seq: number | null }} Line
 * @typedef {{ opening: number | null, paid_in: number, paid_out: number, closing: number | null }} Summary
 */

const PAGE_LINES = 50;

/** @param {Line} line */
export function line({ at_s, made_s, stamped_s, with: name, amount, balance, state, moved, note, id, seq }) {
  const href = id != null ? link("payment", { id }) : seq != null ? link("receipt", { payer: name, seq }) : null;
  const sum = h(`span.sum.${state}`, { dir: "ltr" }, amount > 0 ? "+" : "", (amount !== 0 || moved) && money(amount));
  const below = [time(made_s ?? at_s), made_s == null && stamped_s != null && t` · dated ${time(stamped_s)}`, note && [" · ", theirs(note)]];
  return personRow(href, name, below, sum, moved && state === "pending" ? badge("waiting", t`Pending, signed`) : stateBadge(state),
    balance != null && h("small.running", {}, t`Balance ${money(balance)}`));
}

/** @param {Summary | null} summary */
function drawSummary(summary) {
  if (!summary) return null;
  const sums = { [t`Opening balance`]: summary.opening, [t`Paid in`]: summary.paid_in, [t`Paid out`]: summary.paid_out, [t`Closing balance`]: summary.closing };
  return h("section.card.tight", { "aria-label": t`The month` },
    Object.entries(sums).map(([name, sum]) => h("p.spread", {}, h("span", {}, name), h("span.sum", {}, sum == null ? t`Not known` : money(sum)))),
    summary.opening == null && h("small", {}, t`This handset lacks the lines of some payments, so these sums may be short. The steward’s report has them all.`));
}

/** @param {{ shelf?: string }} values */
export function statement({ shelf }) {
  // Whoever comes back from a line finds the list as they left it.
  const wanted = { limit: PAGE_LINES, find: "", month: "", zone: ZONE, shelf, ...history.state };
  /** @param {object} more */
  const want = (more) => {
    history.replaceState(Object.assign(wanted, more), "");
    wake();
  };
  const [lines, summary, unlisted] = [h("ul.rows.statement", { "data-empty": t`No payments.` }), h("div"), h("p.note")];
  const older = h("button.plain", { onclick: () => want({ limit: wanted.limit + PAGE_LINES }) }, t`Show older`);
  const months = choice(t`Month`, "month", [["", t`All`], ...monthsUntil(me.account.now_s, me.clock)], wanted.month);
  months.addEventListener("input", () => want({ month: months.querySelector("select").value, limit: PAGE_LINES }));
  const finder = field(t`Find a name, note, sum or date`, { type: "search", value: wanted.find, placeholder: t`eggs, 4.50 or 2027-03-21` });
  finder.addEventListener("input", () => want({ find: plainDigits(finder.querySelector("input").value) }));
  const save = () => exportStatement(`statement${wanted.month && "-"}${wanted.month}.csv`, { shelf, month: wanted.month });
  return {
    title: shelf ? t`A statement on the shelf` : t`Statement`,
    back: link(shelf ? "shelves" : "home"),
    tab: "home",
    body: [shelf && asSaved(), h("div.pair.ends", {}, months, action(t`Export as CSV`, save, ".plain")), summary, finder, lines, older, unlisted],
    async refresh() {
      /** @type {{ lines: Line[], count: number, opening: number, unlisted: number, summary?: Summary }} */
      const found = await get("/v1/statement", wanted);
      // A shelved payment has no page of its own.
      showEach(lines, shelf ? found.lines.map((it) => ({ ...it, id: null })) : found.lines, line);
      older.hidden = found.lines.length === found.count;
      show(summary, found.summary ?? null, drawSummary);
      show(unlisted, [found.opening, found.unlisted], () => [
        found.opening !== 0 && t`Your opening balance was ${money(found.opening)}. `,
        found.unlisted !== 0 && t`Payments that this handset has no record of come to ${money(found.unlisted)}.`,
      ]);
    },
  };
}
