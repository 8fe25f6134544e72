// Each test gets the founding pages of an empty folder.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { test as base } from "@playwright/test";
import { PROGRAM, addressOf, expect, press } from "./valley.js";

export const test = base.extend({
  async exchange({ page }, use, info) {
    const folder = info.outputPath("fell valley");
    const server = spawn(PROGRAM, ["found", folder], { stdio: ["ignore", "pipe", "inherit"] });
    const [ended, thrown] = [once(server, "exit"), []];
    page.context().on("weberror", (error) => thrown.push(error.error().stack));
    await page.goto(await addressOf(server));
    await use(folder);
    server.kill("SIGTERM");
    await ended;
    expect(thrown).toEqual([]);
  },
});

export async function nameIt(page) {
  await page.getByLabel("Name of the exchange").fill("Fell Valley Exchange");
  await page.getByLabel("Name of the currency").fill("Fell Pounds");
  await press(page, "Save, and go on to the map");
}

export async function place(page, kind, name, east, north) {
  await page.getByLabel("Kind").selectOption(kind);
  await page.getByLabel("Name").fill(name);
  await page.getByLabel("East, km").fill(String(east));
  await page.getByLabel("North, km").fill(String(north));
  await press(page, "Add");
  await expect(page.getByRole("button", { name })).toBeVisible();
}
