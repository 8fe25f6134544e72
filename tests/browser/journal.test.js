import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, inspect, pays, press, saved, tab, test } from "./valley.js";

test("the books of some dates are saved, unless no audit has closed them", async ({ valley, page }) => {
  await pays(valley, "Ada", "Bruno", "12.50");
  const { link, folder } = await valley.handset("Sam");
  const sam = (...words) => valley.cli("Sam", ["steward", ...words]);
  await expect.poll(() => sam("audit", "--json").then(JSON.parse, () => null)).toMatchObject({ in_order: true, payments: 1 });

  const file = join(folder, "books.journal");
  await sam("audits", "--journal", file, "--first-day", "2001-01-01", "--last-day", "2001-12-31");
  expect(readFileSync(file, "utf8")).not.toContain("12.50");
  await sam("audits", "--journal", file, "--first-day", "2002-01-01");
  expect(readFileSync(file, "utf8")).toContain("12.50");
  await expect(sam("audits", "--journal", file, "--first-day", "1/2/2002")).rejects.toThrow("write it like 2027-01-31");

  const { origin, hash } = new URL(link);
  await page.goto(`${origin}/site/steward/${hash}`);
  await tab(page, "Audit");
  await page.getByLabel("First day").fill("2002-01-01");
  expect(readFileSync((await saved(page, "Save these dates")).path, "utf8")).toContain("12.50");
  await page.getByLabel("Last day").fill("2999-01-31");
  await press(page, "Save these dates");
  await expect(page.getByText("No complete audit was made after 2999-01-31")).toBeVisible();
  await inspect(page, "steward-books");
});
