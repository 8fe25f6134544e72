// Each test gets a valley of its own from `harrow demo`: real relays and handsets, over simulated radio.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { test as base, expect } from "@playwright/test";
import axe from "axe-core";
import jsQR from "jsqr";
import { PNG } from "pngjs";

export { expect };

export const PROGRAM = process.env.HARROW ?? fileURLToPath(new URL("../../target/debug/harrow", import.meta.url));
const FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const WIDTHS = { desktop: { width: 1200, height: 760 }, phone: { width: 375, height: 700 } };

/** A formula to a spreadsheet, markup to a page, and more of a query to an address. */
export const MALLORY = `=1+1,"<img/src=x/onerror=alert(1)>&amount=9#\u202e`;
export const HOSTILE = `</p><script>alert(1)</script><img src="http://evil.example/x" onerror="alert(2)"> \u202e${"W".repeat(60)}`;

/** Runs the program, and gives what it printed. It throws if that fails. */
export const harrow = async (words, env = {}) =>
  (await promisify(execFile)(PROGRAM, words.map(String), { env: { ...process.env, ...env } })).stdout;

/** Pays from the command line and waits, and gives what that printed. Status 3 is that of a refusal or a release. */
export const pays = (valley, payer, payee, amount) =>
  valley.cli(payer, ["pay", payee, amount, "--wait"]).catch((failure) => (failure.code === 3 && failure.stdout) || Promise.reject(failure));

/** As when its clock had been ahead and is put right, or has a flat battery and counts from the founding again. Fewer than zero `seconds` set it ahead. */
export const restartWithClockBack = (valley, member, seconds) =>
  restartWithSetting(valley, member, /(?<=start_reading_s = )[\d.]+/, (reading) => Math.max(0, reading - seconds).toFixed(1));

export async function restartWithSetting(valley, member, pattern, replacement) {
  const { name, folder } = await valley.handset(member);
  await valley.mischief({ do: "kill", node: name });
  const path = `${folder}/settings.toml`;
  writeFileSync(path, readFileSync(path, "utf8").replace(pattern, replacement));
  await valley.mischief({ do: "start", node: name });
}

/** Calls a node's API with the token in its `link`. With a `body` it is a POST. */
export async function call(link, path, body, headers = {}) {
  const { origin, hash } = new URL(link);
  const answer = await fetch(origin + path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { Authorization: `Bearer ${hash.slice("#token=".length)}`, "Content-Type": "application/json", ...headers },
  });
  return { status: answer.status, body: await answer.json() };
}

export async function addressOf(demo) {
  for await (const line of createInterface({ input: demo.stdout })) {
    if (line.includes("http://")) return line.trim();
  }
  throw new Error("the demo ended without printing its address");
}

export const test = base.extend({
  demoOptions: [["--quiet", "--speed", "10", "--visitor", MALLORY], { option: true }],

  /** With this, `valley.leapTo(date)` sets every clock of the valley. A date is that of its founding. It needs libfaketime. */
  leaps: [false, { option: true }],

  async valley({ context, demoOptions, leaps }, use, info) {
    const offsetFile = info.outputPath("offset");
    const leapTo = (date) => {
      writeFileSync(`${offsetFile}.new`, `+${Math.round((date - Date.now()) / 1000)}`);
      renameSync(`${offsetFile}.new`, offsetFile);
    };
    if (leaps) leapTo(leaps === true ? Date.now() : leaps);
    const faked = { LD_PRELOAD: FAKETIME, FAKETIME_TIMESTAMP_FILE: offsetFile, FAKETIME_CACHE_DURATION: "1", FAKETIME_DONT_FAKE_MONOTONIC: "1", NO_FAKE_STAT: "1" };
    const demo = spawn(PROGRAM, ["demo", ...demoOptions], { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, ...(leaps && faked) } });
    const [ended, link, wrongs] = [once(demo, "exit"), await addressOf(demo), []];
    demo.stdout.resume();
    context.on("weberror", (thrown) => wrongs.push(thrown.error().stack));
    context.on("dialog", (dialog) => wrongs.push(`a script was run: ${dialog.message()}`) && dialog.dismiss());
    context.on("request", (request) => /^(blob:)?http:\/\/127\.0\.0\.1:/.test(request.url()) || wrongs.push(request.url()));

    const handset = async (name) =>
      (await call(link, "/v1/valley")).body.nodes.find((node) => node.name === name || node.members.some((member) => member.name === name));
    await use({
      link,
      handset,
      leapTo,
      mischief: async (order) => expect((await call(link, "/v1/mischief", order)).status).toBe(200),
      words: async (name) => (await handset(name)).members.find((member) => member.name === name).words,
      api: async (name, ...request) => call((await handset(name)).link, ...request),
      cli: async (name, words, env) => harrow([...words, "--handset", (await handset(name)).folder], env),
      async open(name, view = "", path = "/") {
        const page = await context.newPage();
        const { origin, hash } = new URL((await handset(name)).link);
        await page.goto(`${origin}${path}${hash}/${view}`);
        return page;
      },
    });
    await Promise.all(context.pages().map((page) => page.close()));
    demo.kill("SIGTERM");
    await ended;
    expect(wrongs).toEqual([]);
  },
});

export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
export const follow = (page, name) => page.getByRole("main").getByRole("link", { name }).first().click();
export const tab = (page, name) => page.getByRole("navigation").getByRole("link", { name }).click();
export const heading = (page, name) => page.getByRole("heading", { name, exact: true });
export const problem = (page) => page.locator(".problem:not(:empty)");

/** The next POST to that path is done, and its answer never comes. */
export async function loseAnswer(page, path) {
  let isLost = false;
  await page.route(`**${path}`, (route) => {
    if (isLost || route.request().method() !== "POST") return route.fallback();
    isLost = true;
    return route.fetch().then(() => route.abort());
  });
}

/** From any page, up to the step that asks whether the member is sure. */
export async function preparePayment(page, payee, amount, note = "") {
  await tab(page, "Pay");
  await page.getByRole("searchbox", { name: "Who do you want to pay?" }).fill(payee);
  await page.keyboard.press("Enter");
  await page.getByLabel("Amount").fill(amount);
  await page.getByLabel("Note").fill(note);
  await press(page, "Continue");
  await expect(heading(page, "Check and pay")).toBeVisible();
}

export async function enterWords(page, words, pin) {
  await page.getByLabel("Recovery words").fill(words);
  await choosePin(page, pin, "Continue");
}

export async function choosePin(page, pin, button) {
  await page.getByLabel("New PIN", { exact: true }).fill(pin);
  await page.getByLabel("New PIN again").fill(pin);
  await press(page, button);
}

/** From the list of new recovery words to the step after they have been typed back. */
export async function copyWords(page, button = "Check") {
  const list = page.getByRole("list", { name: "Your recovery words" }).getByRole("listitem");
  await expect(list).toHaveCount(24);
  const words = (await list.allTextContents()).join(" ");
  await press(page, "I have written them down");
  await page.getByLabel("Recovery words").fill(words);
  await press(page, button);
  return words;
}

/**
 * Reads a code off one screen, as a camera would, and opens its link in a new tab of the phone that shows `phone`.
 * Real handsets all have one address. Here each has its own, so the link is given that of the phone's handset.
 */
export async function scanCode(screen, label, phone) {
  await screen.bringToFront();
  const { data, width, height } = PNG.sync.read(await screen.getByRole("img", { name: label }).screenshot());
  const { pathname, hash } = new URL(jsQR(data, width, height).data);
  const opened = await phone.context().newPage();
  await opened.goto(new URL(pathname + hash, phone.url()).href);
  return opened;
}

export async function saved(page, button) {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, button)]);
  const path = await download.path();
  return { path, text: readFileSync(path, "utf8") };
}

function brokenTabs() {
  const lines = (words, range = new Range()) => (range.selectNode(words), range.getClientRects().length);
  return [...document.querySelectorAll("nav a")].filter((link) => lines(link.lastChild) > 1).map((link) => link.textContent);
}

/**
 * At a desk's width and a phone's, the page must pass axe's accessibility rules and not spill sideways.
 * If HARROW_SHOTS names a folder, a picture of each goes there.
 */
export async function inspect(page, name) {
  await page.bringToFront();
  await page.evaluate(axe.source);
  for (const [width, size] of Object.entries(WIDTHS)) {
    await page.setViewportSize(size);
    if (process.env.HARROW_SHOTS) await page.screenshot({ path: `${process.env.HARROW_SHOTS}/${name}-${width}.png` });
    const { violations } = await page.evaluate(() => axe.run({ iframes: false, preload: false }));
    expect.soft(violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${name}, ${width}: ${id}: ${html}`))).toEqual([]);
    const spills = () => [...document.querySelectorAll("html, main, .scroller")].some((box) => box.scrollWidth > box.clientWidth);
    expect.soft(await page.evaluate(spills), `${name} spills sideways on a ${width}`).toBe(false);
    expect.soft(await page.evaluate(brokenTabs), `${name} has tabs on two lines on a ${width}`).toEqual([]);
  }
}
