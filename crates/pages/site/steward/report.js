// @ts-check
// A month's trade, from the books: its turnover, and the accounts that may need a word.

import { download, get } from "../shared/api.js";
import { action, choice, h, sentence, svg, theirs } from "../shared/dom.js";
import { money, monthsUntil } from "../shared/format.js";
import { saveJournal } from "../shared/journal.js";
import { plural } from "../shared/phrases.js";
import { go, link } from "../shared/shell.js";
import { desk } from "./desk.js";

/**
 * @typedef {{ date: string, turnover: number }} Bar
 * @typedef {{ member: string, closing: number, last_trade: string | null, in_arrears: boolean, idle: boolean }} Standing
 * @typedef {{ last_day: string, closed: boolean, payments: number, turnover: number, unseen: number, unseen_booked_on: string | null, traders: number, chart: Bar[], accounts: Standing[] }} Report
 */

const LISTED_MAX = 50;
const [WIDTH, HEIGHT, LABEL_HEIGHT, BAR_WIDTH_MAX] = [320, 130, 16, 40];
const ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** @param {Bar[]} bars */
function chart(bars) {
  const best = bars.reduce((most, bar) => (bar.turnover > most.turnover ? bar : most));
  const [step, floor] = [WIDTH / bars.length, HEIGHT - LABEL_HEIGHT];
  const [width, summary] = [Math.min(0.8 * step, BAR_WIDTH_MAX), `The most was ${money(best.turnover)}, on ${best.date}`];
  const bar = (/** @type {Bar} */ { date, turnover }, /** @type {number} */ place) => {
    const height = turnover && Math.max(1, ((floor - LABEL_HEIGHT) * turnover) / best.turnover);
    return svg("rect", { x: (place + 0.5) * step - width / 2, y: floor - height, width, height }, svg("title", {}, `${date}: ${money(turnover)}`));
  };
  return svg("svg", { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `Turnover. ${summary}` },
    svg("text", { y: 11 }, summary), bars.map(bar), svg("path", { d: `M0 ${floor}H${WIDTH}` }),
    svg("text", { y: HEIGHT - 2 }, bars[0].date), bars.length > 1 && svg("text", { x: WIDTH, y: HEIGHT - 2, "text-anchor": "end" }, bars[bars.length - 1].date));
}

/**
 * The largest sums come first.
 * @param {string} title
 * @param {string} meaning
 * @param {{ member: string, sum: number, remark: string }[]} accounts
 */
export const accountList = (title, meaning, accounts) => h("section.stack", { "aria-label": title },
  h("div", {}, h("h2", {}, `${title}: ${accounts.length}`), h("small", {}, meaning)),
  accounts.length > 0 && h("ul.rows", {}, accounts.toSorted((one, other) => Math.abs(other.sum) - Math.abs(one.sum)).slice(0, LISTED_MAX).map(({ member, sum, remark }) =>
    h("li", {}, h("a.row", { href: link("member", { name: member }) },
      h("div.grow", {}, h("strong", {}, theirs(member)), h("small.wraps", {}, remark)), h("span.sum", {}, money(sum)))))),
  accounts.length > LISTED_MAX && h("small", {}, `These are the ${LISTED_MAX} largest. The sheet or the command has them all.`));

/**
 * @param {Report} report
 * @param {string} month
 */
function figures({ last_day, closed, payments, turnover, unseen, unseen_booked_on, traders, chart: bars, accounts }, month) {
  const marked = (/** @type {"in_arrears" | "idle"} */ mark) => accounts.filter((it) => it[mark])
    .map(({ member, closing, last_trade }) => ({ member, sum: closing, remark: last_trade ? `Last trade ${last_trade}` : "No trade yet" }));
  const name = `harrow-${month || "all"}`;
  return [
    h("section.card", { "aria-label": "Turnover" }, h("span.soft", {}, "Turnover"), h("p.figure", {}, money(turnover)),
      h("small", {}, `${plural(payments, "payment")} among ${plural(traders, "account")}.`, unseen > 0 && ` At least ${money(unseen)} more was paid that no audit saw.`),
      turnover > 0 && chart(bars)),
    unseen_booked_on && h("p.note.waiting", {}, `No audit saw some payments that may be of this month. Their totals are booked on ${unseen_booked_on}.`),
    !closed && h("p.note", {}, `This goes as far as the audit of ${last_day}. A complete audit after the month’s end closes it.`),
    h("div.pair", {}, action("Save as a sheet", () => download(`${name}.csv`, "/v1/steward/report.csv", { month, zone: ZONE }), ".plain"),
      (closed || !month) && action("Save for hledger", () => saveJournal(`${name}.journal`, { month }), ".plain")),
    accountList("In arrears", "In debt at the start, and have earned nothing since.", marked("in_arrears")),
    accountList("Idle", "Have neither paid nor been paid.", marked("idle")),
  ];
}

/** @param {{ month?: string }} values */
export async function report({ month: asked }) {
  const all = monthsUntil(desk.now_s, desk.clock);
  const month = asked === "all" ? "" : asked ?? all[0][0];
  const months = choice("Month", "month", [...all, ["all", "Since the founding"]], month || "all");
  months.addEventListener("input", () => go("report", { month: months.querySelector("select").value }, { replace: true }));
  const body = await get("/v1/steward/report", { month, zone: ZONE })
    .then((found) => figures(found, month), (refusal) => ([409, 422].includes(refusal.status) ? h("p.note.waiting", {}, sentence(refusal)) : Promise.reject(refusal)));
  return { title: "Report", back: link("audit"), tab: "audit", body: [months, body] };
}
