import { utimesSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, harrow, inspect, press, test } from "./valley.js";

test.use({ demoOptions: [["--quiet", "--speed", "30"], { option: true }] });

/** What a command printed, though it failed. */
const failure = (command) => command.then(() => "it succeeded", ({ stdout, stderr }) => stdout + stderr);

test("the desk is ready for market, and unasked lists the roofs to visit when one relay dies and another's gauge stops", async ({ valley }) => {
  const desk = await valley.open("Sam", "relays", "/site/steward/");
  const folder = async (relay) => (await valley.handset(relay)).folder;
  await expect(desk.getByText("Cannot tell yet")).toBeVisible();
  await press(desk, "Ask for fresh reports");
  await expect(desk.getByText("Ready for market: every")).toBeVisible();
  expect(await valley.cli("Sam", ["steward", "ready"])).toContain("Ready for market");
  expect(await harrow(["status", await folder("inn")])).toMatch(/inn: well[^]*[1-9]\d* heard, [1-9]\d* sent[^]*school +[+-][\d.]+ dB/);

  await valley.mischief({ do: "kill", node: "mill" });
  const gauge = join(await folder("inn"), "battery-percent");
  writeFileSync(gauge, "90\n");
  utimesSync(gauge, 1, 1);
  const visits = desk.getByRole("list", { name: "Roofs to visit" }).getByRole("listitem");
  await expect(visits).toHaveText([/mill.*Not answering/, /inn.*Battery gauge stale/]);
  await expect(desk.getByText("have 6 of their 7 witnesses").first()).toBeVisible();
  await inspect(desk, "steward-not-ready");
  expect(await failure(valley.cli("Sam", ["steward", "ready"]))).toMatch(/2 roofs need a visit[^]*mill, Harrow/);
  await expect((await valley.open("Sam")).getByText("Relay mill is no longer heard")).toBeVisible();

  expect(await failure(harrow(["status", await folder("mill")]))).toContain("the relay is not running");
  expect(await failure(harrow(["status", await folder("inn")]))).toMatch(/inn: SICK[^]*battery: +no reading[^]*gauge is stale/);
  expect(await harrow(["status", await folder("church")])).toContain("church: well");
  const { origin, hash } = new URL((await valley.handset("inn")).link);
  const metrics = await fetch(`${origin}/metrics`, { headers: { Authorization: `Bearer ${hash.slice("#token=".length)}` } });
  expect(await metrics.text()).toMatch(/^harrow_sick 1$[^]*^harrow_neighbour_snr_db\{neighbour="school"\} -?\d/m);
});
