// A till's days: the screen, the export and the command line agree, and an ended day stays as it was.

import { writeFileSync } from "node:fs";
import { expect, follow, inspect, pays, press, problem, saved, test } from "./valley.js";

const today = (page) => page.getByRole("region", { name: "Today" });
const dateOf = (page) => page.evaluate(() => new Date().toLocaleDateString("sv"));
const till = async (valley, query = "") => (await valley.api("Bruno", `/v1/till${query}`)).body;

async function exported(page) {
  const rows = (await saved(page, "Export")).text.trim().split("\n").slice(1).map((line) => line.replaceAll('"', "").split(","));
  return rows.map((row) => [row[4], row[5], row[10]]);
}

async function endDay(page) {
  await page.getByText("End the day", { exact: true }).click();
  await press(page, "Begin a new day");
}

test("what is pending as a day ends is in the next, and the owner's own payment is in neither", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 5432 })).body;
  await valley.cli("Ada", ["pay", "Bruno", "54.32", "--sale", number, "--wait"]);
  await pays(valley, "Bruno", "Hugo", "20.00");
  await expect.poll(() => till(valley)).toMatchObject({ paid: [{ id: 1 }] });
  const [bruno, { paid: [{ seq }] }] = [await valley.open("Bruno", "till"), await till(valley)];
  expect(await exported(bruno)).toEqual([["54.32", "", `${number}`]]);

  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await valley.api("Bruno", "/v1/refunds", { payer: "Ada", seq, amount: 200 });
  await valley.cli("Ada", ["pay", "Bruno", "11.11"]);
  await endDay(bruno);
  await expect(today(bruno)).toContainText("0 payments0.00");
  await valley.mischief({ do: "heal" });
  await expect(today(bruno)).toContainText("1 payment, less 2.00 refunded9.11");
  await expect(bruno.getByRole("list", { name: "Refunds" })).toContainText(`sale ${number}`);
  await inspect(bruno, "till-with-a-refund");
  expect((await exported(bruno)).sort()).toEqual([["", "2.00", `${number}`], ["11.11", "", ""]]);
  expect(await valley.cli("Bruno", ["till"])).toContain(`-2.00  sale ${number}: given back to Ada`);
  expect(await till(valley, `?since_tick=${(await till(valley)).next_tick}`)).toMatchObject({ total: 0, refunded: 0 });

  const date = await dateOf(bruno);
  const earlier = await valley.open("Bruno", `till?date=${date}`);
  await expect(earlier.getByRole("region", { name: date })).toContainText("1 payment54.32");
  expect(await exported(earlier)).toEqual([["54.32", "", `${number}`]]);
  expect(await valley.cli("Bruno", ["till", "--date", date])).toContain("54.32 from 1 payments, 0.00 refunded");
});

test("ending the day again after a lost answer ends no second one", async ({ valley }) => {
  await pays(valley, "Ada", "Bruno", "1.00");
  const bruno = await valley.open("Bruno", "till");
  await expect(today(bruno)).toContainText("1 payment1.00");
  await bruno.route(/end-day/, (route) => route.fetch().then(() => route.abort()));
  await endDay(bruno);
  await expect(problem(bruno)).toBeVisible();
  await bruno.unroute(/end-day/);
  await pays(valley, "Ada", "Bruno", "2.22");
  await expect(today(bruno)).toContainText("1 payment2.22");
  await press(bruno, "Begin a new day");
  await expect(bruno.getByRole("button", { name: "Begin a new day" })).toBeHidden();
  expect(await till(valley)).toMatchObject({ total: 222 });

  expect(await valley.cli("Bruno", ["end-day"])).toContain("today: 2.22");
  const earlier = await valley.open("Bruno", `till?date=${await dateOf(bruno)}`);
  await follow(earlier, /The day from.*2\.22/);
  await expect(earlier.getByRole("region", { name: "That day" })).toContainText("1 payment2.22");
});

test("a search finds a sale by its number, and hides none of the next day's payments", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450 })).body;
  await valley.cli("Edith", ["pay", "Bruno", "4.50", "--sale", number, "--wait"]);
  for (let id = 1; id <= 20; id++) await valley.api("Ada", "/v1/payments", { id, payee: "Bruno", amount: id });
  const bruno = await valley.open("Bruno", "till");
  const [finder, paid] = [bruno.getByLabel("Find an earlier customer"), bruno.getByRole("list", { name: "Paid", exact: true })];
  await finder.fill(`${number}`);
  await expect(paid.getByRole("listitem")).toHaveText([/Edith/]);
  await endDay(bruno);
  await expect(today(bruno)).toContainText("0 payments");
  await pays(valley, "Ada", "Bruno", "2.22");
  await expect(paid).toContainText("2.22");
});

test("a time that is no number, and a price that no payment can have, are refused", async ({ valley }) => {
  for (const path of ["till?since_s=NaN", "statement?since_s=inf", "code?amount=18446744073709551615"]) {
    expect((await valley.api("Bruno", `/v1/${path}`)).status, path).toBe(422);
  }
});

test("today's lines since a time are of the open day alone, and a day can be ended with that query", async ({ valley }) => {
  await pays(valley, "Ada", "Bruno", "10.00");
  await valley.cli("Bruno", ["end-day"]);
  await pays(valley, "Ada", "Bruno", "0.11");
  const amounts = async (since_s) => (await valley.api("Bruno", `/v1/statement?today=true&since_s=${since_s}`)).body.lines.map((it) => it.amount);
  expect.soft([await amounts(0), await amounts(1e9)]).toEqual([[11], []]);
  expect((await valley.api("Bruno", "/v1/till/end-day?since_s=0", {})).status).toBe(200);
  expect(await till(valley)).toMatchObject({ total: 0 });
});

test("a refund's receipt is genuine only if it names the payment that its order names", async ({ valley }) => {
  await pays(valley, "Ada", "Bruno", "10.00");
  const [{ seq }] = (await till(valley)).paid;
  await valley.api("Bruno", "/v1/refunds", { payer: "Ada", seq });
  const takings = async () => (await valley.api("Ada", "/v1/takings")).body;
  await expect.poll(takings).toHaveLength(1);
  const receipt = (await valley.api("Ada", `/v1/receipt?payer=Bruno&seq=${(await takings())[0].seq}`)).body;
  const path = test.info().outputPath("receipt.json");
  const verify = (refund_of) => {
    writeFileSync(path, JSON.stringify({ ...receipt, refund_of }));
    return valley.cli("Hugo", ["verify", path]);
  };
  for (const forged of [null, seq + 1]) await expect(verify(forged)).rejects.toThrow("NOT genuine");
  expect(await verify(seq)).toContain(`The certificate says that it refunds payment number ${seq}`);
});
