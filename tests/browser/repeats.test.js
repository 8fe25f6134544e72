// A page that says "it is safe to try again" is right.

import { nameIt, place, test as foundingTest } from "./exchange.js";
import { choosePin, expect, follow, heading, inspect, loseAnswer, press, problem, restartWithClockBack, tab, test } from "./valley.js";

const desk = async (valley) => (await valley.api("Sam", "/v1/steward")).body;
const deskIsReady = (valley) => expect.poll(async () => (await desk(valley)).ready).toBe(true);

test("a notice whose answer is lost goes out once, and the same words after that are a new one", async ({ valley }) => {
  await deskIsReady(valley);
  const sam = await valley.open("Sam", "notices", "/site/steward/");
  await loseAnswer(sam, "/v1/steward/notice");
  await sam.getByLabel("Notice").fill("Market moved to Friday");
  await press(sam, "Broadcast");
  await expect(problem(sam)).toContainText("safe to try again");
  await expect(sam.getByText("Sent", { exact: true })).toBeVisible();
  await press(sam, "Broadcast");
  await expect(sam.getByLabel("Notice")).toHaveValue("");
  expect((await desk(valley)).notices).toHaveLength(1);
  await expect(sam.getByText("was not done again")).toBeVisible();
  await inspect(sam, "replayed");
  await sam.getByLabel("Notice").fill("Market moved to Friday");
  await press(sam, "Broadcast");
  await expect.poll(async () => (await desk(valley)).notices).toHaveLength(2);
});

test("room whose answer is lost is made once, though the handset restarts and the page reloads", async ({ valley }) => {
  await deskIsReady(valley);
  const sam = await valley.open("Sam", "room", "/site/steward/");
  await loseAnswer(sam, "/v1/steward/room");
  await press(sam, "Make room");
  await expect(problem(sam)).toContainText("safe to try again");
  await restartWithClockBack(valley, "Sam", 0);
  await deskIsReady(valley);
  // A real handset comes back at the same address, and so finds what the browser has kept.
  const again = await valley.open("Sam", "room", "/site/steward/");
  const keys = await sam.evaluate(() => Object.entries(localStorage).filter(([name]) => name !== "token"));
  await again.evaluate((kept) => kept.forEach((entry) => localStorage.setItem(...entry)), keys);
  await press(again, "Make room");
  await expect(heading(again, "Log")).toBeVisible();
  expect((await desk(valley)).amendments).toMatchObject([{ kind: "room", count: 10 }]);
});

test("another request after a lost answer is done", async ({ valley }) => {
  await deskIsReady(valley);
  const sam = await valley.open("Sam", "room", "/site/steward/");
  await loseAnswer(sam, "/v1/steward/room");
  await press(sam, "Make room");
  await expect(problem(sam)).toContainText("safe to try again");
  await sam.getByLabel("How many more").fill("3");
  await press(sam, "Make room");
  await expect(heading(sam, "Log")).toBeVisible();
  expect((await desk(valley)).amendments).toMatchObject([{ count: 10 }, { count: 3 }]);
});

test("a request whose answer was lost is held when it is made again after another", async ({ valley }) => {
  await deskIsReady(valley);
  const sam = await valley.open("Sam", "notices", "/site/steward/");
  const broadcast = (words) => sam.getByLabel("Notice").fill(words).then(() => press(sam, "Broadcast"));
  // The desk takes no notice while the last is leaving.
  const haveLeft = (count) => expect(sam.getByText("Sent", { exact: true })).toHaveCount(count);
  await loseAnswer(sam, "/v1/steward/notice");
  await broadcast("Market moved to Friday");
  await expect(problem(sam)).toContainText("safe to try again");
  await haveLeft(1);
  await broadcast("Bring bags");
  await expect(sam.getByLabel("Notice")).toHaveValue("");
  await haveLeft(2);
  await broadcast("Market moved to Friday");
  await expect(sam.locator("form[aria-busy]")).toHaveCount(0);
  expect((await desk(valley)).notices).toHaveLength(2);
  await expect(problem(sam)).toContainText("You asked for the same");
  await inspect(sam, "repeat-held");
  await press(sam, "Broadcast");
  await expect.poll(async () => (await desk(valley)).notices).toHaveLength(3);
});

test("the same request a week after a lost answer is done", async ({ valley, context }) => {
  await deskIsReady(valley);
  const sam = await valley.open("Sam", "room", "/site/steward/");
  await loseAnswer(sam, "/v1/steward/room");
  await press(sam, "Make room");
  await expect(problem(sam)).toContainText("safe to try again");
  await context.clock.setFixedTime(Date.now() + 7 * 86_400_000);
  await press(sam, "Make room");
  await expect(heading(sam, "Log")).toBeVisible();
  await expect.poll(async () => (await desk(valley)).amendments).toHaveLength(2);
});

test("a new PIN whose answer is lost is set by another tap", async ({ valley }) => {
  const ada = await valley.open("Ada", "pin");
  await choosePin(ada, "2468", "Set PIN");
  await follow(ada, "Change my PIN");
  await loseAnswer(ada, "/v1/pin");
  await ada.getByLabel("Old PIN").fill("2468");
  await choosePin(ada, "1357", "Set PIN");
  await expect(problem(ada)).toContainText("safe to try again");
  await press(ada, "Set PIN");
  await expect(heading(ada, "More")).toBeVisible();
});

foundingTest("a place or a member whose answer is lost is added once, and the next member has no balance", async ({ page, exchange: _ }) => {
  await nameIt(page);
  await place(page, "village", "Fellside", 0, 0);
  await loseAnswer(page, "/v1/proposal");
  await page.getByLabel("Kind").selectOption("relay");
  for (const label of ["East, km", "North, km"]) await page.getByLabel(label).fill("1");
  await press(page, "Add");
  await expect(problem(page)).toContainText("safe to try again");
  await press(page, "Add");
  await expect(page.getByLabel("East, km")).toHaveValue("");
  expect.soft(await page.getByRole("listitem").locator("strong").allTextContents()).toEqual(["Fellside", "Relay 1"]);

  await tab(page, "Members");
  await page.getByLabel("Credit limit").fill("50");
  await page.getByLabel("Opening balance").fill("-15");
  for (const name of ["Ann", "Bea"]) {
    await page.getByLabel("Name").fill(name);
    await press(page, "Add");
    await expect(page.getByLabel("Name")).toHaveValue("");
  }
  await expect(page.getByRole("listitem").locator("small")).toHaveText(["Fellside · limit 50.00 · balance −15.00", "Fellside · limit 50.00"]);
});
