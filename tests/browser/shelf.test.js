// A backup that comes after the member has paid on a new handset is kept apart, to be read.

import { call, expect, follow, heading, inspect, press, tab, test } from "./valley.js";

const PIN = { HARROW_PIN: "2468", HARROW_NEW_PIN: "2468" };

test("a late backup goes on the shelf, and its waiting payment is made once by one button", async ({ valley }) => {
  const [ada, backup] = [(...words) => valley.cli("Ada", words, PIN), test.info().outputPath("ada.harrow")];
  const relays = (await call(valley.link, "/v1/valley")).body.nodes.filter(({ relay }) => relay);
  await valley.cli("Bruno", ["pay", "Ada", "20", "--note", "for the fence", "--wait"]);
  await ada("sell", "3", "--note", "eggs");
  await ada("end-day");
  for (const { name } of relays) await valley.mischief({ do: "kill", node: name });
  await ada("pay", "Ines", "7", "--note", "seed");
  await ada("backup", backup);
  await valley.mischief({ do: "lose", node: (await valley.handset("Ada")).name });
  for (const { name } of relays) await valley.mischief({ do: "start", node: name });
  const recover = async (...options) => valley.cli("Ada", ["recover", ...options], { ...PIN, HARROW_WORDS: await valley.words("Ada") });
  await recover();
  await expect.poll(async () => JSON.parse(await ada("account", "--json")).checked).toBe(true);
  await ada("pay", "Edith", "1", "--wait");
  expect(await recover("--backup", backup)).toContain("on the shelf");
  expect(await ada("payments")).not.toContain("seed");

  const [{ id, days }] = JSON.parse(await ada("shelf", "--json"));
  expect(await ada("statement", "--shelf", id)).toContain("for the fence");
  expect(await ada("till", "--shelf", id, "--day", days[0].id)).toContain("in no live total: 20.00 from 1 payments");

  const page = await valley.open("Ada");
  await page.getByLabel("PIN", { exact: true }).fill("2468");
  await press(page, "Unlock");
  await tab(page, "More");
  await follow(page, "The shelf");
  await inspect(page, "shelf");
  await follow(page, "Its till");
  await expect(page.getByText("eggs")).toBeVisible();
  await inspect(page, "shelved-till");
  await page.goBack();
  await follow(page, "Its statement");
  await expect(heading(page, "A statement on the shelf")).toBeVisible();
  await expect(page.getByText("for the fence")).toBeVisible();
  await page.goBack();
  await press(page, "Pay it, unless it was paid");
  await expect.poll(() => ada("payments")).toContain("7.00 from Ada to Ines: completed");

  const [{ waiting }] = JSON.parse(await ada("shelf", "--json"));
  expect(await ada("pay-again", id, waiting[0].id)).toContain("completed");
  expect(JSON.parse(await valley.cli("Ines", ["takings", "--json"])).map(({ amount }) => amount)).toEqual([700]);
});
