// What people really type, on the keyboards and in the browsers that they have.

import { choosePin, expect, follow, heading, inspect, loseAnswer, press, problem, tab, test } from "./valley.js";

const sent = async (valley) => (await valley.api("Ada", "/v1/texts")).body.map(({ body }) => body);
const listed = (page) => page.locator("main li strong");

test("texts that are typed faster than the handset answers are sent as typed, in order", async ({ valley }) => {
  const ada = await valley.open("Ada", "chat?name=Bruno");
  let resolve;
  const isTyped = new Promise((kept) => (resolve = kept));
  await ada.route("**/v1/texts", (route) => isTyped.then(() => route.continue()));
  await ada.getByLabel("Message").pressSequentially("first\nsecond\nthi");
  expect(await ada.getByLabel("Message").inputValue()).toBe("thi");
  await inspect(ada, "chat-unsent");
  resolve();
  await expect.poll(() => sent(valley)).toEqual(["first", "second"]);
  await expect(ada.getByRole("list", { name: "Not sent yet" })).toBeHidden();
  await expect(ada.getByLabel("Message")).toHaveValue("thi");
});

test("texts that could not be sent wait through a reload, and go once", async ({ valley }) => {
  const ada = await valley.open("Ada", "chat?name=Bruno");
  let resolve;
  const isTyped = new Promise((kept) => (resolve = kept));
  await ada.route("**/v1/texts", (route) => isTyped.then(() => route.abort()), { times: 1 });
  await ada.getByLabel("Message").pressSequentially("first\nsecond\n");
  resolve();
  await expect(problem(ada)).toContainText("safe to try again");
  await ada.reload();
  await expect(ada.getByRole("list", { name: "Not sent yet" }).getByRole("listitem")).toHaveText(["first", "second"]);
  await loseAnswer(ada, "/v1/texts");
  await press(ada, "Send");
  await expect(problem(ada)).toContainText("safe to try again");
  await press(ada, "Send");
  await expect.poll(() => sent(valley)).toEqual(["first", "second"]);
});

test("half a text outlasts a lock, sealed, and half a notice a change of tab", async ({ valley, context }) => {
  const sam = await valley.open("Sam", "notices", "/site/steward/");
  await sam.getByLabel("Notice").fill("The bridge is");
  await tab(sam, "Log");
  await tab(sam, "Notices");
  await expect.soft(sam.getByLabel("Notice")).toHaveValue("The bridge is", { timeout: 10_000 });

  await context.clock.install();
  const ada = await valley.open("Ada", "pin");
  await choosePin(ada, "2468", "Set PIN");
  await expect(heading(ada, "More")).toBeVisible();
  await tab(ada, "Texts");
  await follow(ada, "Write a text");
  await follow(ada, "Bruno");
  await ada.getByLabel("Message").fill("The key is under");
  await context.clock.fastForward("06:00");
  await ada.getByLabel("PIN", { exact: true }).fill("2468");
  expect(await ada.evaluate(() => JSON.stringify([{ ...localStorage }, { ...sessionStorage }]))).not.toMatch(/under|Bruno|draft_key/);
  await press(ada, "Unlock");
  await tab(ada, "Texts");
  await follow(ada, "Write a text");
  await follow(ada, "Bruno");
  expect(await ada.getByLabel("Message").inputValue()).toBe("The key is under");
});

test("the Enter that picks a word in an input method sends nothing and picks nobody", async ({ valley }) => {
  // Safari ends the composition first, and marks that Enter only by its code.
  const pickWord = (field) => field.evaluate((it) => [{ isComposing: true, keyCode: 229 }, { keyCode: 229 }].map((marks) =>
    it.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter", bubbles: true, cancelable: true, ...marks }))));
  const ada = await valley.open("Ada", "write");
  await ada.getByRole("searchbox").fill("r");
  await pickWord(ada.getByRole("searchbox"));
  expect(new URL(ada.url()).hash).toBe("#/write");
  await follow(ada, "Bruno");
  await ada.getByLabel("Message").fill("明日");
  await pickWord(ada.getByLabel("Message"));
  await ada.getByLabel("Message").press("End");
  await ada.keyboard.insertText("行きます");
  await ada.keyboard.press("Enter");
  await expect.poll(() => sent(valley)).toEqual(["明日行きます"]);
  await ada.goto(new URL("#/pay?payee=Bruno", ada.url()).href);
  expect(await pickWord(ada.getByLabel("Note")), "a form is not submitted").toEqual([false, false]);
});

test("an amount from any keyboard is read, or its fault is named", async ({ valley }) => {
  const ada = await valley.open("Ada", "pay?payee=Bruno");
  for (const [typed, shown] of [
    ["٤٫٥٠", "4.50"], ["\u200f۱۲", "12.00"], ["४.५", "4.50"], ["４．５０", "4.50"], ["1 000", "1\u202f000.00"], ["1\u00a0000,50", "1\u202f000.50"],
    ["£4.50", "Leave out the “£”"], ["4.50 Harrows", "Leave out the “Harrows”"], ["4 50", "Leave out the space"], ["1,000", "no mark between the thousands"],
  ]) {
    await ada.getByLabel("Amount").fill(typed);
    await press(ada, "Continue");
    const outcome = ada.locator("p.figure").or(problem(ada));
    expect.soft(await outcome.textContent(), typed).toContain(shown);
    if (await heading(ada, "Check and pay").isVisible()) await follow(ada, "Change");
  }
  await ada.goto(new URL("#/pin", ada.url()).href);
  await choosePin(ada, "٢٤٦٨", "Set PIN");
  await expect(heading(ada, "More")).toBeVisible();
  expect((await valley.api("Ada", "/v1/unlock", { pin: "2468" })).status).toBe(200);
  await expect(valley.cli("Bruno", ["pay", "Ada", "£4.50"])).rejects.toThrow("it has '£'");
});

test("a browser without the latest features picks a payee, shows a code and asks by radio", async ({ valley, context }) => {
  await context.addInitScript(() => {
    delete URLSearchParams.prototype.size;
    window.FormData = class extends FormData {
      constructor(form) {
        super(form);
      }
    };
  });
  const bruno = await valley.open("Bruno", "pay");
  await follow(bruno, "Ada");
  await expect(bruno.getByLabel("Amount")).toBeVisible();
  for (const [how, title] of [["Show code", "Not paid yet"], ["Ask by radio", "Ask for 4.50"]]) {
    await tab(bruno, "Till");
    await bruno.getByLabel("Price").fill("4.50");
    await press(bruno, how);
    await expect(heading(bruno, title)).toBeVisible();
  }
});

test.describe("names", () => {
  const visitors = ["Adam", "Ed", "Niall O'Dwyer", "Åsa", "Asaf"];
  test.use({ demoOptions: [["--quiet", "--speed", "10", ...visitors.flatMap((name) => ["--visitor", name])], { scope: "test" }] });

  test("the exact name wins wherever a name is typed, and punctuation does not matter", async ({ valley }) => {
    await valley.cli("Ada", ["pay", "Edith", "1"]);
    await valley.cli("Ada", ["pay", "Ed", "2"]);
    await valley.cli("Ada", ["pay", "Edith", "3"]);
    const [ada, sam] = [await valley.open("Ada", "pay"), await valley.open("Sam", "members", "/site/steward/")];
    for (const page of [ada, sam]) {
      for (const [typed, first] of [["O’Dw", "Niall O'Dwyer"], ["asa", "Åsa"], ["Ed", "Ed"]]) {
        await page.getByRole("searchbox").fill(typed);
        expect.soft((await listed(page).allTextContents())[0], typed).toBe(first);
      }
    }
    await ada.getByRole("searchbox").fill("Ada");
    await ada.getByRole("searchbox").press("Enter");
    expect.soft(new URL(ada.url()).hash, "her own name does not pick Adam").toBe("#/pay");
    expect.soft((await valley.api("Ada", "/v1/statement?search=ed")).body.lines).toMatchObject([{ with: "Ed" }]);
    await tab(ada, "Home");
    await follow(ada, "Statement");
    await ada.getByLabel("Find a name").fill("Ed");
    await expect(listed(ada)).toHaveText(["Ed"]);
    await follow(ada, "Ed");
    await expect(heading(ada, "Payment")).toBeVisible();
    await ada.goBack();
    await expect(listed(ada), "Back keeps the search").toHaveText(["Ed"]);
    await expect(valley.cli("Ada", ["pay", "niall o’dwyer", "1"])).rejects.toThrow(`write it as "Niall O'Dwyer"`);
    await expect(valley.cli("Ada", ["pay", "asa", "1"])).rejects.toThrow(`write it as "Åsa"`);
  });
});
