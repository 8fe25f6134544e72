// A month's statement and the desk's report of it.

import { readFileSync } from "node:fs";
import { expect, follow, inspect, pays, restartWithClockBack, saved, test } from "./valley.js";

const today = () => new Date().toLocaleDateString("sv");
const month = () => today().slice(0, 7);

async function trade(valley) {
  await valley.cli("Ada", ["pay", "Bruno", "4.50", "--note", "Half a dozen eggs, and the small cheddar", "--wait"]);
  await valley.cli("Hugo", ["pay", "Ada", "20", "--note", "Fencing", "--wait"]);
  await pays(valley, "Ada", "Edith", "14.50");
}

test("a month's statement has its balances, and is searched by note, sum and date", async ({ valley }) => {
  await trade(valley);
  const ada = await valley.open("Ada", "statement");
  await ada.getByLabel("Month").selectOption(month());
  await expect(ada.getByRole("region", { name: "The month" }).getByRole("paragraph"))
    .toHaveText(["Opening balance0.00", "Paid in20.00", "Paid out19.00", "Closing balance1.00"]);
  await expect(ada.locator(".running")).toHaveText(["Balance 1.00", "Balance 15.50", "Balance −4.50"]);
  await inspect(ada, "statement-month");
  for (const [typed, names] of [["CHEDDAR", ["Bruno"]], ["fenc", ["Hugo"]], ["٤٫٥", ["Bruno"]], ["2020-01-01", []], [today(), ["Edith", "Hugo", "Bruno"]]]) {
    await ada.getByRole("searchbox").fill(typed);
    await expect(ada.locator(".statement strong"), typed).toHaveText(names);
  }
  const { text } = await saved(ada, "Export as CSV");
  expect(text.trim().split("\n").slice(1).map((line) => line.split(",").at(-1))).toEqual(["0.00", "-4.50", "15.50", "1.00", "1.00"]);
  expect(await valley.cli("Ada", ["statement", "--csv", "--month", month()])).toBe(text);
  expect(await valley.cli("Ada", ["statement", "--since", today(), "--find", "4,50"]))
    .toMatch(/^\S+ \d\d:\d\d +-4\.50 +-4\.50 {2}Bruno: completed.*\nopening balance 0\.00, paid in 20\.00, paid out 19\.00, closing balance 1\.00\n$/);
  await expect(valley.cli("Ada", ["statement", "--month", "January"])).rejects.toThrow("that is no month: write it like 2027-01");
});

test("the desk's report has the month's turnover, its chart and its idle accounts", async ({ valley }) => {
  await trade(valley);
  const sam = await valley.open("Sam", "report", "/site/steward/");
  await expect(sam.getByText("No audit has finished")).toBeVisible();
  await valley.cli("Sam", ["steward", "audit"]);
  await sam.reload();
  await expect(sam.getByRole("region", { name: "Turnover" })).toContainText("39.003 payments among 4 accounts");
  await expect(sam.getByRole("img", { name: "The most was 39.00" })).toBeVisible();
  await expect(sam.getByRole("region", { name: "Idle" })).toContainText("Ines");
  await expect(sam.getByRole("region", { name: "Idle" })).not.toContainText("Hugo");
  await inspect(sam, "report");
  const [{ text }, file] = [await saved(sam, "Save as a sheet"), test.info().outputPath("report.csv")];
  expect(text).toContain(`"Ada",0.00,20.00,19.00,0.00,1.00,`);
  await valley.cli("Sam", ["steward", "report", "--month", month(), "--csv", file]);
  expect(readFileSync(file, "utf8")).toBe(text);
  expect(await valley.cli("Sam", ["steward", "report"])).toContain("a turnover of 39.00 in 3 payments");
  await follow(sam, "Ines");
  await expect(sam.getByLabel("Credit limit")).toBeVisible();
});

test("what is paid after the clock has gone back is listed first, under the relays' date", async ({ valley }) => {
  await pays(valley, "Ada", "Bruno", "1");
  await restartWithClockBack(valley, "Ada", 86_400);
  await expect.poll(() => valley.cli("Ada", ["account"]).catch(() => "")).toContain("-1.00 (checked");
  await pays(valley, "Ada", "Hugo", "2");
  const { lines } = JSON.parse(await valley.cli("Ada", ["statement", "--json"]));
  expect(lines.map((line) => [line.with, line.balance])).toEqual([["Hugo", -300], ["Bruno", -100]]);
  expect(lines[0].made_s).toBeGreaterThan(lines[1].at_s);
});
