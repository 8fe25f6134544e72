// @ts-check
// Paying many members from a spreadsheet.

import { post, withQuery } from "../shared/api.js";
import { field, h, theirs } from "../shared/dom.js";
import { money } from "../shared/format.js";
import { plural, t } from "../shared/phrases.js";
import { importForm, unusedColumns } from "../shared/sheets.js";
import { link } from "../shared/shell.js";
import { stateBadge } from "./me.js";

/** @typedef {{ payee: string, amount: number, note: string, earlier: string | null, seems_paid: boolean }} Line */

/** @param {Line} line */
const row = ({ payee, amount, note, earlier }) =>
  h("li", {}, h("div.row", {}, h("span.grow", {}, h("strong", {}, theirs(payee)), h("small", {}, earlier ? t`Not again: this sheet had it before` : theirs(note))),
    h("span.end", {}, h("span.sum", {}, money(amount)), earlier && stateBadge(earlier))));

/**
 * @param {Blob} file
 * @param {Record<string, string>} chosen
 */
async function preview(file, { name }) {
  const send = (/** @type {boolean} */ accept, /** @type {boolean} */ again) => post(withQuery("/v1/pay-sheet", { name, accept, again }), file);
  const { lines, count, total, room, unused, notes, faults } = await send(false, true);
  const again = lines.some((/** @type {Line} */ line) => line.seems_paid);
  const outlook = t`${plural(count, "payment")} will be made, of ${money(total)} in all. You have ${money(room)} left to spend.`;
  return {
    summary: [...(faults.length ? [] : [outlook]), ...unusedColumns(unused), ...notes],
    details: lines.length > 0 && h("ul.rows", { "aria-label": t`Lines` }, lines.map(row)),
    faults,
    obstacle: t`Nobody is paid`,
    label: again ? t`Pay ${money(total)}, repeats too` : t`Pay ${money(total)}`,
    accept: count ? () => send(true, again).then(() => t`They are on their way, and thirty take a few minutes. Your statement shows how each stands.`) : null,
  };
}

export const wages = () => ({
  title: t`Pay a sheet`,
  back: link("pay"),
  tab: "pay",
  body: importForm(t`Columns: name and amount, and maybe note.`, preview,
    field(t`Name of this sheet`, { name: "name", maxlength: 100, placeholder: t`Wages, March 2027` }, t`Under one name no line is paid twice, so give each month’s its own.`)),
});
