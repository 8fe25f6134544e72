/* global pitches */
import { MALLORY, expect, follow, heading, inspect, press, tab, test } from "./valley.js";

test("a text and a payment each chime and are counted until they are seen, and the sound can be turned off", async ({ valley, context }) => {
  await context.addInitScript(() => {
    const start = OscillatorNode.prototype.start;
    window.pitches = [];
    OscillatorNode.prototype.start = function (at) {
      if (this.context.state === "running") pitches.push(this.frequency.value);
      start.call(this, at);
    };
  });
  const ada = await valley.open("Ada");
  const heard = () => ada.evaluate(() => pitches);
  const count = (view) => ada.locator(`nav [data-view=${view}]`);
  await tab(ada, "More");
  await valley.cli("Edith", ["text", "Ada", "Here is what I owe you"]);
  await expect(count("texts")).toHaveAttribute("data-count", "1");
  expect(await heard()).toEqual([660, 660]);
  await valley.cli("Edith", ["pay", "Ada", "2", "--wait"]);
  await expect(count("home")).toHaveAttribute("data-count", "1");
  expect(await heard()).toEqual([660, 660, 523, 659, 784]);
  await expect(ada).toHaveTitle("(2) More · Harrow");
  await inspect(ada, "news");

  await ada.reload();
  await press(ada, "Turn the sound off");
  await valley.cli("Farid", ["pay", "Ada", "3", "--wait"]);
  await expect(count("home")).toHaveAttribute("data-count", "2");
  expect(await heard()).toEqual([]);
  await tab(ada, "Home");
  await expect(ada).toHaveTitle("(1) Ada · Harrow");
  await tab(ada, "More");
  await ada.reload();
  await expect(ada).toHaveTitle("(1) More · Harrow");
});

test("a new text is counted on a phone that read texts of the same numbers on an earlier handset", async ({ valley }) => {
  for (const body of ["One", "Two", "Three"]) await valley.cli("Edith", ["text", "Farid", body]);
  const earlier = await valley.open("Farid", "chat?name=Edith");
  await expect(earlier.getByText("Three", { exact: true })).toBeVisible();
  await expect.poll(() => earlier.evaluate(() => Number(localStorage["read by Farid"]))).toBeGreaterThan(2);
  // All handsets have one address, so a phone brings these marks to a replacement, which numbers its texts from 0.
  const marks = await earlier.evaluate(() => Object.entries(localStorage).filter(([key]) => key.endsWith(" by Farid")));
  const ada = await valley.open("Ada", "more");
  await valley.cli("Edith", ["text", "Ada", "New"]);
  const texts = ada.locator("nav [data-view=texts]");
  await expect(texts).toHaveAttribute("data-count", "1");
  await ada.addInitScript((kept) => kept.forEach(([key, value]) => localStorage.setItem(key.replace("Farid", "Ada"), value)), marks);
  await ada.reload();
  await expect(texts).toHaveAttribute("data-count", "1");
});

for (const [clock, lag_s] of [["is right", 0], ["is a week behind", 7 * 86_400]]) {
  test(`a new payment is counted on a phone that comes to a replacement handset whose clock ${clock}`, async ({ valley }) => {
    await valley.cli("Edith", ["pay", "Farid", "1", "--wait"]);
    const earlier = await valley.open("Farid");
    const mark = () => earlier.evaluate(() => Number(localStorage["takings seen by Farid"]));
    await expect.poll(mark).toBeGreaterThan(0);
    const ada = await valley.open("Ada", "more");
    await valley.cli("Edith", ["pay", "Ada", "2", "--wait"]);
    const home = ada.locator("nav [data-view=home]");
    await expect(home).toHaveAttribute("data-count", "1");
    // Ada's handset stands for the replacement. A mark follows the clock of the handset that gave it, in microseconds.
    await ada.addInitScript((kept) => localStorage.setItem("takings seen by Ada", kept), String((await mark()) + lag_s * 1e6));
    await ada.reload();
    await expect(home).toHaveAttribute("data-count");
    expect(await home.getAttribute("data-count")).toBe("1");
  });
}

test("those lately dealt with come first when paying, writing and asking", async ({ valley }) => {
  for (const words of [["pay", "Greta", "1"], ["pay", "Sam", "1"], ["text", "Ines", "Hello"]]) await valley.cli("Ada", words);
  await valley.cli("Farid", ["pay", "Ada", "1", "--wait"]);
  const ada = await valley.open("Ada", "pay");
  const first = async (names) => expect.poll(async () => (await ada.locator("main li strong").allTextContents()).slice(0, names.length)).toEqual(names);
  await first(["Sam", "Greta", "Ines", MALLORY]);
  await inspect(ada, "recent");
  await ada.getByRole("searchbox").fill("e");
  await first(["Edith", "Greta", "Ines"]);
  await tab(ada, "Texts");
  await follow(ada, "Write a text");
  await first(["Ines", "Sam", "Greta", MALLORY]);
  await tab(ada, "Till");
  await ada.getByLabel("Price").fill("1");
  await press(ada, "Ask by radio");
  await expect(heading(ada, "Ask for 1.00")).toBeVisible();
  await first(["Farid", "Ines", MALLORY]);
});
