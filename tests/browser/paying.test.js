import { rmSync } from "node:fs";
import { HOSTILE, MALLORY, call, expect, follow, heading, inspect, preparePayment, press, problem, saved, tab, test } from "./valley.js";

test("a member picks a name, mends a slip, and pays once however often they tap", async ({ valley }) => {
  const ada = await valley.open("Ada");
  await tab(ada, "Pay");
  await expect(heading(ada, "Pay")).toBeVisible();
  await inspect(ada, "directory");
  await ada.getByRole("searchbox").fill("brú");
  await follow(ada, "Bruno");
  await ada.getByLabel("Amount").fill("12.505");
  await ada.getByLabel("Note").fill("cheddar");
  await press(ada, "Continue");
  await expect(problem(ada)).toHaveText("Write the amount in digits, with at most two after the point and no mark between the thousands, like 1250.50.");
  await expect(ada.getByLabel("Note")).toHaveValue("cheddar");
  await inspect(ada, "amount");
  await ada.getByLabel("Amount").fill("12,5");
  await press(ada, "Continue");
  await expect(heading(ada, "Check and pay")).toBeVisible();
  await inspect(ada, "confirm");
  const confirming = ada.url();

  // The handset takes the first try, but its answer is lost on the way.
  const loseAnswer = async (route) => {
    await route.fetch();
    await route.abort();
  };
  await ada.route("**/v1/payments", loseAnswer, { times: 1 });
  await press(ada, "Pay 12.50");
  await expect(problem(ada)).toContainText("safe to try again");
  await ada.getByRole("button", { name: "Pay 12.50" }).evaluate((button) => [button.click(), button.click()]);
  await expect(heading(ada, "Paid")).toBeVisible();
  await inspect(ada, "paid");
  await ada.goto(confirming);
  await expect(heading(ada, "Paid")).toBeVisible();

  expect((await valley.api("Ada", "/v1/payments")).body).toMatchObject([{ payee: "Bruno", amount: 1250, note: "cheddar" }]);
  expect((await valley.api("Bruno", "/v1/balances")).body[0].amount).toBe(1250);
});

test("a second try on a handset that has lost the first is not taken for a new payment", async ({ valley }) => {
  const [ada, { name, folder }] = [await valley.open("Ada"), await valley.handset("Ada")];
  await preparePayment(ada, "Bruno", "4");
  const confirming = new URL(ada.url()).hash.slice("#/".length);
  await ada.route("**/v1/payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await press(ada, "Pay 4.00");
  await expect.poll(async () => (await valley.api("Bruno", "/v1/takings")).body).toHaveLength(1);

  await valley.mischief({ do: "kill", node: name });
  rmSync(`${folder}/node.redb`);
  await valley.mischief({ do: "start", node: name });
  await expect.poll(() => valley.api("Ada", "/v1/payments").then(({ body }) => body, () => null)).toEqual([]);
  const again = await valley.open("Ada", confirming);
  // A real handset keeps its address, and so the browser's memory of it. Here it has a new port at each start.
  await again.evaluate((tries) => (localStorage.tries = tries), await ada.evaluate(() => localStorage.tries));
  await press(again, "Pay 4.00");
  await expect(problem(again)).toContainText("cannot tell whether it was made");
  expect((await valley.api("Ada", "/v1/payments")).body).toEqual([]);
});

test("the limit warns and then refuses, and the statement is safe to open in a spreadsheet", async ({ valley }) => {
  const ada = await valley.open("Ada");
  await preparePayment(ada, MALLORY, "170", HOSTILE);
  await inspect(ada, "confirm-hostile");
  await press(ada, "Pay 170.00");
  await expect(heading(ada, "Paid")).toBeVisible();
  await expect(ada.getByRole("main")).toContainText(MALLORY);

  await preparePayment(ada, "Bruno", "31", "@SUM(A1)");
  await expect(ada.getByText("will probably be refused")).toBeVisible();
  await press(ada, "Pay 31.00");
  await expect(heading(ada, "Refused, not paid")).toBeVisible();
  await expect(ada.getByText("Pay less, or ask the steward for a higher limit")).toBeVisible();
  await inspect(ada, "refused");

  await tab(ada, "Home");
  await expect(ada.getByRole("region", { name: "Balance" })).toContainText("−170.00");
  await expect(ada.getByText("Only 30.00 is left to spend")).toBeVisible();
  await inspect(ada, "home-near-limit");
  await follow(ada, "Statement");
  const { text } = await saved(ada, "Export as CSV");
  await inspect(ada, "statement");
  const [, paid, refused] = text.split("\n");
  expect(paid).toContain(`,"'=1+1,""<img`);
  expect(paid).toMatch(/,"completed","",170\.00,"","","[^"]+","payment","","",-170\.00$/);
  expect(refused).toMatch(/,"Bruno","'@SUM\(A1\)","refused","","",31\.00,"","[^"]+","payment","","",""$/);
  expect(await valley.cli("Ada", ["statement", "--csv"])).toBe(text);
});

test("in a partition payments stay pending, and after the heal one is paid and one released", async ({ valley }) => {
  const [ada, bruno] = [await valley.open("Ada"), await valley.open("Bruno", "till")];
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await preparePayment(ada, "Bruno", "4.50", "cheddar");
  await press(ada, "Pay 4.50");
  await expect(ada.getByText("Your witnesses are not answering")).toBeVisible();
  await expect(heading(ada, "Pending, not paid yet")).toBeVisible();
  await expect(ada.getByText("cancelling may fail")).toBeVisible();
  await inspect(ada, "pending");
  const first = ada.url();

  await preparePayment(ada, "Bruno", "4.50");
  await expect(ada.getByText("The same payment is already pending")).toBeVisible();
  await press(ada, "Pay 4.50");
  await expect(ada.getByText("in line behind an earlier payment")).toBeVisible();
  await expect(ada.getByText("cancelling is sure to work")).toBeVisible();
  await press(ada, "Cancel it");
  await expect(ada.getByText("You have asked to cancel").or(heading(ada, "Cancelled, not paid"))).toBeVisible();
  await expect(bruno.getByRole("region", { name: "Today" })).toContainText("0 payments");

  await valley.mischief({ do: "heal" });
  await expect(heading(ada, "Cancelled, not paid")).toBeVisible();
  await inspect(ada, "released");
  await ada.goto(first);
  await expect(heading(ada, "Paid")).toBeVisible();
  await expect(bruno.getByRole("region", { name: "Today" })).toContainText("1 payment4.50");
});

test("a slow payment names the witnesses that are down", async ({ valley }) => {
  const [, seats] = (await valley.cli("Ada", ["witnesses"])).match(/^answered: (.*)\ndown or out of reach: none\n$/);
  expect(seats.split(", ")).toHaveLength(7);
  const down = ["barn", "church", "mill", "school"].filter((relay) => seats.includes(relay)).slice(0, 3);
  for (const node of down) await valley.mischief({ do: "kill", node });
  const ada = await valley.open("Ada");
  await preparePayment(ada, "Bruno", "4.50");
  await press(ada, "Pay 4.50");
  await press(ada, "Find out which are down");
  const finding = ada.getByText("A payment needs five of the seven");
  await expect(finding).toBeVisible();
  expect((await finding.textContent()).match(/No answer from (.*?):/)[1].split(/, | and /).sort()).toEqual(down);
  await inspect(ada, "witnesses-down");
  await valley.mischief({ do: "start", node: down[0] });
  await expect(heading(ada, "Paid")).toBeVisible();
  await expect(finding).toHaveCount(0);
});

test.describe(() => {
  test.use({ demoOptions: [["--quiet", "--speed", "30"], { option: true }] });

  test("a slow payment says so when the handset hears no relay", async ({ valley }) => {
    const ada = await valley.open("Ada");
    const { nodes } = (await call(valley.link, "/v1/valley")).body;
    for (const { name } of nodes.filter(({ relay }) => relay)) await valley.mischief({ do: "kill", node: name });
    await preparePayment(ada, "Bruno", "4.50");
    await press(ada, "Pay 4.50");
    await expect(ada.getByText("Your handset hears no relay")).toBeVisible();
    await expect(ada.getByRole("button", { name: "Find out which are down" })).toHaveCount(0);
  });
});

test("a payment that the handset has yet to answer counts as pending when the same is keyed in again", async ({ valley }) => {
  const ada = await valley.open("Ada");
  const isHeld = new Promise((hold) => ada.route("**/v1/payments", (route) => (route.request().method() === "POST" ? hold() : route.continue())));
  await preparePayment(ada, "Bruno", "4.50");
  await press(ada, "Pay 4.50");
  await isHeld;
  await preparePayment(ada, "Bruno", "4.50");
  await expect(ada.getByText("The same payment is already pending")).toBeVisible();
});

test("another phone finds a payment listed while the handset asks a relay about the terms", async ({ valley }) => {
  const { nodes } = (await call(valley.link, "/v1/valley")).body;
  for (const { name } of nodes.filter(({ members }) => !members.length)) await valley.mischief({ do: "kill", node: name });
  const { link } = await valley.handset("Ada");
  const answeredAt = call(link, "/v1/payments", { id: 1, payee: "Bruno", amount: 90_000 }).then(Date.now);
  // A listing that overtakes the request has it keyed in and answered at once, which is not the case to be tested.
  await new Promise((resolve) => setTimeout(resolve, 1000));
  await expect.poll(async () => (await call(link, "/v1/payments")).body).toHaveLength(1);
  const listedAt = Date.now();
  expect((await answeredAt) - listedAt).toBeGreaterThan(4000);
});

test("the page will not pay nothing, or oneself", async ({ valley }) => {
  const ada = await valley.open("Ada", "pay?payee=Bruno&amount=0");
  await press(ada, "Continue");
  await expect(problem(ada)).toContainText("what is to be paid");

  const again = await valley.open("Ada", "pay?payee=Ada&amount=5");
  await press(again, "Continue");
  await expect(problem(again)).toContainText("That is you");
  expect((await valley.api("Ada", "/v1/payments")).body).toEqual([]);
});

test("a payment that the funds do not cover sets nothing aside", async ({ valley }) => {
  await valley.cli("Ada", ["pay", "Bruno", "3.20", "--wait"]);
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await valley.cli("Ada", ["pay", "Bruno", "500"]);
  const ada = await valley.open("Ada");
  await expect(ada.getByRole("link", { name: "500.00" })).toContainText("Pending");
  const words = await ada.getByRole("region", { name: "Balance" }).textContent();
  expect([words.includes("Left to spend196.80"), words.includes("set aside")]).toEqual([true, false]);
  await inspect(ada, "home-not-covered");
});

test("a cancel that has failed says so on the payment's page, and on Home until it is read", async ({ valley, context }) => {
  await valley.cli("Ada", ["pay", "Bruno", "4.50", "--wait"]);
  // Whether a signed payment's cancel fails depends on which relays had voted, so the handset's answer is changed to say so.
  await context.route(/\/v1\/payments(\/\d+)?$/, async (route) =>
    route.fulfill({ body: (await (await route.fetch()).text()).replace('"release_asked":false', '"release_asked":true') }));
  const ada = await valley.open("Ada");
  const warning = ada.getByRole("link", { name: "4.50 to Bruno could not be cancelled, and is paid" });
  await expect(warning).toBeInViewport();
  await inspect(ada, "home-not-cancelled");
  await warning.click();
  await expect(ada.getByText("It could not be cancelled, and the money is theirs")).toBeVisible();
  await inspect(ada, "payment-not-cancelled");
  await tab(ada, "Home");
  await press(ada, "I have read this");
  await expect(warning).toBeHidden();
  await ada.reload();
  await expect(ada.getByRole("link", { name: "Bruno" })).toHaveCount(1);
});

test("a payment that is too old to trace is not shown as pending, and cannot be cancelled", async ({ valley }) => {
  const ada = await valley.open("Ada");
  // A payment lapses only after days, so the handset's answer is made up.
  const lapsed = { id: 7, payer: "Ada", payee: "Bruno", amount: 450, note: "", keyed_s: 0, state: "lapsed", waiting: null };
  await ada.route("**/v1/payments/7", (route) => route.fulfill({ json: lapsed }));
  await ada.evaluate(() => (location.hash = "/payment?id=7"));
  await expect(heading(ada, "Too old to trace")).toBeVisible();
  await expect(ada.getByText("Ask the payee whether it was paid")).toBeVisible();
  await expect(ada.getByRole("button", { name: "Try to cancel" })).toHaveCount(0);
  await inspect(ada, "lapsed");
});

test("a payment from a deadlocked account says that it waits for the steward", async ({ valley }) => {
  const ada = await valley.open("Ada");
  // A deadlock takes altered firmware, so the handset's answer is made up.
  const made = { id: 7, payer: "Ada", payee: "Bruno", amount: 450, note: "", keyed_s: 0, state: "pending", waiting: "steward" };
  await ada.route("**/v1/payments/7", (route) => route.fulfill({ json: made }));
  await ada.evaluate(() => (location.hash = "/payment?id=7"));
  await expect(ada.getByText("until the steward moves your account")).toBeVisible();
  await inspect(ada, "deadlocked");
});

test("a payment whose payee left without confirming it is shown as paid, and cannot be cancelled", async ({ valley }) => {
  const ada = await valley.open("Ada");
  // The handset gives up on the receipt only after hours, so its answer is made up.
  const made = { id: 7, payer: "Ada", payee: "Bruno", amount: 450, note: "", sale: 9, keyed_s: 0, state: "unreceipted", waiting: null };
  await ada.route("**/v1/payments/7", (route) => route.fulfill({ json: made }));
  await ada.evaluate(() => (location.hash = "/payment?id=7"));
  await expect(heading(ada, "Paid, not confirmed")).toBeVisible();
  await expect(ada.getByRole("button", { name: "Try to cancel" })).toHaveCount(0);
  await inspect(ada, "unreceipted");
  await ada.route("**/v1/payments?payee=Bruno", (route) => route.fulfill({ json: [made] }));
  await ada.evaluate(() => (location.hash = "/confirm?id=8&payee=Bruno&amount=450&sale=9"));
  await expect(ada.getByText("If you go on, you pay again.")).toBeVisible();
});
