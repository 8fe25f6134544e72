// Wages, rent, bills and dues.

import { writeFileSync } from "node:fs";
import { expect, follow, heading, inspect, loseAnswer, pays, press, problem, restartWithClockBack, restartWithSetting, tab, test } from "./valley.js";

const PIN = { HARROW_PIN: "2468", HARROW_NEW_PIN: "2468" };
const month = (date = new Date()) => date.toLocaleDateString("sv").slice(0, 7);
const noonOfSecond = (ahead) => new Date(new Date().getFullYear(), new Date().getMonth() + ahead, 2, 12);
const read = async (valley, member, ...words) => JSON.parse(await valley.cli(member, [...words, "--json"], PIN));
const taken = async (valley, member) => (await read(valley, member, "takings")).map(({ amount }) => amount);
const orders = (valley) => read(valley, "Ada", "standing-order", "list");
const instalments = async (valley) => (await orders(valley))[0].instalments.map(({ payment }) => payment.waiting ?? payment.state);

/** A handset takes it once a relay has given it the date. */
const setRent = (valley, amount, ...more) =>
  expect(() => valley.cli("Ada", ["standing-order", "set", "Hugo", amount, "--note", "Rent", "--day", 1, ...more], PIN)).toPass({ timeout: 300_000 });

async function recover(valley, ...options) {
  await valley.mischief({ do: "lose", node: (await valley.handset("Ada")).name });
  await valley.cli("Ada", ["recover", ...options], { ...PIN, HARROW_WORDS: await valley.words("Ada") });
}

test("a sheet is previewed, a bad one pays nobody, and a good one pays each line once", async ({ valley }) => {
  const ada = await valley.open("Ada", "pay");
  await expect(ada.getByRole("main").getByRole("link", { name: "Pay a sheet" }).first()).toBeVisible();
  await inspect(ada, "pay-ways");
  await follow(ada, "Pay a sheet");
  await ada.getByLabel("Name of this sheet").fill("Wages, March");
  const preview = (rows) => ada.getByLabel("Or paste the rows").fill(rows).then(() => press(ada, "Preview"));
  await preview("Name,Amount\nBruno,10\nHugoo,5\nEdith,-1\nAda,2\nbruno,3\nInes,\n");
  await expect(problem(ada).getByRole("listitem")).toHaveText([/line 3: no member is called "Hugoo"/, /line 4: .*no minus/, /line 5: .*is the payer/, /line 6: .*on line 2 too/, /line 7: .*fill in “amount”/]);
  await inspect(ada, "sheet-bad");
  await preview("Name,Amount\nBruno,150\nHugo,150\n");
  await expect(problem(ada)).toContainText("the lines come to 300.00, and 200.00 is left to spend");
  const file = test.info().outputPath("wages.csv");
  const paySheet = (rows) => (writeFileSync(file, rows), valley.cli("Ada", ["pay-sheet", file, "--name", "wages, march", "--accept"], PIN));
  await expect(paySheet("Name,Amount\nBruno,10\nNobody,5\n")).rejects.toThrow("line 3");
  expect(await read(valley, "Ada", "payments")).toEqual([]);

  await preview("Name;Hours;Amount;Note\nbruno;2;10,50;Hedging\nHugo;1;£5;Ditching\nInes;0;0;\nTotal;3;15,50;\n");
  await expect(ada.getByRole("list", { name: "Lines" }).getByRole("listitem")).toHaveText(["BrunoHedging10.50", "HugoDitching5.00"]);
  await inspect(ada, "sheet-preview");
  await loseAnswer(ada, "/v1/pay-sheet?*");
  await press(ada, "Pay 15.50");
  await expect(problem(ada)).toContainText("not answering");
  await press(ada, "Pay 15.50");
  await expect(ada.getByText("They are on their way")).toBeVisible();
  await expect(paySheet("Name,Amount,Note\nBruno,11,Hedging\n")).rejects.toThrow("a sheet of this name had 10.50");
  expect(await paySheet("Name,Amount,Note\nBruno,10.50,Hedging\nEdith,1,\n")).toContain("1 payment of 1.00 in all");
  await expect.poll(async () => (await read(valley, "Ada", "payments")).map(({ state }) => state)).toEqual(Array(3).fill("completed"));
  expect(await Promise.all(["Bruno", "Hugo", "Edith"].map((name) => taken(valley, name)))).toEqual([[1050], [500], [100]]);

  const renamed = (name, ...more) => valley.cli("Ada", ["pay-sheet", file, "--name", name, ...more], PIN);
  await expect(renamed("Wages March", "--accept")).rejects.toThrow("you have paid “Bruno” 10.50 already");
  writeFileSync(file, "Name,Amount,Note\nBruno,12,Hedging\nEdith,1,\n");
  await expect(renamed("Wages March", "--accept")).rejects.toThrow("you have paid “Bruno” 10.50 already");
  writeFileSync(file, "Name,Amount,Note\nBruno,10.50,Hedging\nEdith,1,\n");
  expect(await renamed("Wages March", "--again")).toContain("it would make 2 payments");
  expect(await renamed("WAGES, MARCH", "--accept")).toContain("0 payments");
  await ada.getByLabel("Name of this sheet").fill("Wages March");
  await preview("Name,Amount\nEdith,2\n");
  await expect(ada.getByText("Line 2 may be a repeat: you have paid “Edith” 1.00 already.")).toBeVisible();
  await expect(ada.getByRole("button", { name: "Pay 2.00, repeats too" })).toBeVisible();
  await inspect(ada, "sheet-repeat");

  await recover(valley);
  await expect.poll(async () => (await read(valley, "Ada", "statement")).count).toBe(3);
  await expect(paySheet("Name,Amount,Note\nBruno,11,Hedging\n")).rejects.toThrow("a sheet of this name had 10.50");
  writeFileSync(file, "Name,Amount,Note\nBruno,10.50,hedging\nEdith,1,\n");
  expect(await read(valley, "Ada", "pay-sheet", file, "--name", "Wages, March", "--accept")).toMatchObject({ count: 0 });
});

test("a frozen member's sheet is refused for that, and not for their limit", async ({ valley }) => {
  await valley.cli("Sam", ["steward", "freeze", "Sam"]);
  await expect.poll(async () => (await valley.api("Sam", "/v1/account")).body.frozen).toBe(true);
  const file = test.info().outputPath("wages.csv");
  writeFileSync(file, "name,amount\nBruno,1\n");
  const refusal = await valley.cli("Sam", ["pay-sheet", file, "--name", "Wages", "--accept"]).catch((failure) => failure);
  expect(refusal.stderr).toContain("your key is frozen");
});

test("payments that a recovered handset is given again in another order are listed by their dates", async ({ valley }) => {
  const pay = (id) => valley.cli("Ada", ["pay", "Bruno", id, "--id", id, "--wait"], PIN);
  const now = async () => (await read(valley, "Ada", "account")).now_s;
  await pay(1);
  const first = await now();
  await expect.poll(now).toBeGreaterThan(first + 30);
  await pay(2);
  await recover(valley);
  await pay(2);
  await pay(1);
  expect((await read(valley, "Ada", "statement")).lines.map(({ amount }) => amount)).toEqual([-200, -100]);
});

test("a bill outlasts a sale, asks for what is left, and goes once it is paid or withdrawn", async ({ valley }) => {
  const hugo = await valley.open("Hugo", "bills");
  await follow(hugo, "Send a bill");
  await follow(hugo, "Ada");
  await hugo.getByLabel("Amount").fill("30");
  await hugo.getByLabel("What is it for?").fill("Firewood");
  await inspect(hugo, "bill-new");
  await press(hugo, "Send the bill");
  await expect(heading(hugo, "Bills")).toBeVisible();
  await valley.cli("Hugo", ["bill", "Ada", "7", "--note", "A slip"]);
  await valley.cli("Hugo", ["sell", "1", "--customer", "Ada"]);
  await expect.poll(async () => (await read(valley, "Ada", "inbox")).length).toBe(3);
  expect((await read(valley, "Hugo", "till")).waiting).toMatchObject([{ amount: 100 }]);
  const [{ sale }] = (await read(valley, "Ada", "bills")).to_pay;
  await valley.cli("Ada", ["pay", "Hugo", "10", "--sale", sale, "--wait"]);
  for (const member of ["Hugo", "Ada"]) await restartWithClockBack(valley, member, -3 * 86_400);

  const [ada, later] = [await valley.open("Ada"), await valley.open("Hugo", "bills")];
  await expect(later.getByRole("list", { name: "Sent" }).getByRole("listitem")).toHaveText([/20\.00 of 30\.00.*Firewood/, /7\.00/]);
  await inspect(later, "bills-sent");
  await expect(ada.getByText("You have 2 bills to pay: 27.00")).toBeVisible();
  await inspect(ada, "home-bills");
  await later.getByRole("button", { name: "Withdraw" }).last().click();
  await follow(ada, "You have 1 bill to pay: 20.00");
  await expect(heading(ada, "Bills")).toBeVisible();
  await inspect(ada, "bills-to-pay");
  await expect((await valley.open("Ada", "chat?name=Hugo")).getByRole("log").getByRole("link")).toHaveText(["Pay 20.00"]);
  await follow(ada, "Pay 20.00");
  await press(ada, "Pay 20.00");
  await expect(heading(ada, "Paid")).toBeVisible();
  await expect(later.getByRole("list", { name: "Sent" }).getByRole("listitem")).toHaveCount(0);
  expect((await read(valley, "Ada", "bills")).to_pay).toEqual([]);
});

test("dues are announced and set up in two taps, and the desk lists who owes", async ({ valley }) => {
  await pays(valley, "Hugo", "Sam", "2");
  await pays(valley, "Edith", "Sam", "0.50");
  const { seq } = await read(valley, "Edith", "pay", "Sam", "24", "--wait");
  await expect.poll(() => read(valley, "Sam", "refund", "Edith", seq)).toMatchObject({ state: "completed" });
  await valley.cli("Sam", ["steward", "audit"]);
  const sam = await valley.open("Sam", "dues", "/site/steward/");
  await sam.getByLabel("Paid to").fill("Sam");
  await sam.getByLabel("Each month").fill("2");
  await press(sam, "Show who owes");
  const owing = sam.getByRole("region", { name: "Owing" });
  await expect(owing.getByRole("link", { name: "Edith" })).toContainText("1.50");
  await expect(owing).not.toContainText("Hugo");
  await inspect(sam, "dues");
  expect(await valley.cli("Sam", ["steward", "dues", "Sam", "2", "--first-month", month()])).toContain("2.50 has been collected: 1 are paid up");
  await press(sam, "Tell the members");
  const ada = await valley.open("Ada");
  await expect(ada.getByText("2.00 a month to Sam")).toBeVisible();
  await inspect(ada, "home-dues");
  await follow(ada, "Pay them by standing order");
  await expect(ada.getByLabel("Amount each month")).toHaveValue("2.00");
  await inspect(ada, "standing-new");
  await press(ada, "Set it up");
  await expect(ada.getByRole("region", { name: "Sam Dues" })).toContainText("Next on");
  await press(ada, "Stop it");
  await expect(ada.getByRole("region")).toHaveCount(0);
});

test.describe("at noon", () => {
  test.use({ leaps: noonOfSecond(1) });

  test("an order that only the relays' date makes due waits for its member's word", async ({ valley }) => {
    await pays(valley, "Ada", "Bruno", "1");
    // By this setting the relays' date is 45 days before the one that the handset's clock has.
    await restartWithSetting(valley, "Ada", /(?<=start_unix_s = )\d+/, (start) => start - 45 * 86_400);
    const rent = ["standing-order", "set", "Hugo", "10", "--day", "1"];
    await expect.poll(() => valley.cli("Ada", rent).catch((it) => it.stderr)).toContain("give the first month");
    expect(await valley.cli("Ada", [...rent, "--first-month", month(new Date(noonOfSecond(1) - 45 * 86_400_000))])).toContain("it waits, since the relays say");
    const ada = await valley.open("Ada");
    await follow(ada, "Your standing orders are paused");
    await expect(ada.getByText("The relays say that today is")).toBeVisible();
    await inspect(ada, "standing-date");
    await valley.cli("Ada", ["standing-order", "keep", (await orders(valley))[0].id]);
    expect(await instalments(valley)).toEqual([]);
    await press(ada, "The relays are right: pay it");
    await expect.poll(() => taken(valley, "Hugo")).toEqual([1000]);
  });
});

test("a new sum keeps an order's day and its end, however far off that is", async ({ valley }) => {
  const set = (...more) => valley.cli("Ada", ["standing-order", "set", "Hugo", ...more]);
  await expect(() => set("10", "--day", "25", "--first-month", "2090-01", "--last-month", "2090-03")).toPass();
  await set("11");
  expect(await orders(valley)).toMatchObject([{ amount: 1100, day: 25, last_month: "2090-03" }]);
  const ada = await valley.open("Ada", "standing");
  await follow(ada, "Change");
  await ada.getByLabel("Amount each month").fill("12");
  await press(ada, "Save");
  await expect.poll(() => orders(valley)).toMatchObject([{ amount: 1200, day: 25, last_month: "2090-03" }]);
  await set("12", "--day", "any", "--last-month", "none");
  expect(await orders(valley)).toMatchObject([{ day: null, last_month: null }]);
});

test.describe("in a valley that is founded on the second", () => {
  test.use({ leaps: noonOfSecond(1) });

  test("an order that is due as it is set up goes at once, though its day was before the founding", async ({ valley }) => {
    await setRent(valley, "10", "--first-month", month(noonOfSecond(1)));
    expect(await instalments(valley)).toHaveLength(1);
    await expect.poll(() => taken(valley, "Hugo")).toEqual([1000]);
  });
});

test.describe("over months", () => {
  test.use({ leaps: true, demoOptions: [["--quiet", "--speed", "20"], { scope: "test" }] });
  // A demo's handset that has never paid takes itself for a blank one at its next start, and so would pause its orders.
  test.beforeEach(({ valley }) => pays(valley, "Ada", "Bruno", "1"));

  test("rent is paid once a month across a restore, and statements and reports agree", async ({ valley }) => {
    test.setTimeout(1_800_000);
    const [months, backup] = [[1, 2, 3].map((ahead) => month(noonOfSecond(ahead))), test.info().outputPath("ada.harrow")];
    const audit = () => expect(() => valley.cli("Sam", ["steward", "audit"])).toPass({ timeout: 600_000 });
    await setRent(valley, "10", "--first-month", months[0]);
    await audit();
    valley.leapTo(noonOfSecond(1));
    await expect.poll(() => instalments(valley)).toEqual(["completed"]);
    await valley.cli("Ada", ["backup", backup]);
    await audit();

    // The backup knows neither of the new rent nor that the second month is paid.
    await setRent(valley, "11");
    valley.leapTo(noonOfSecond(2));
    await expect.poll(() => instalments(valley)).toEqual(["completed", "completed"]);
    await audit();
    await recover(valley, "--backup", backup);
    const ada = await valley.open("Ada");
    await ada.getByLabel("PIN", { exact: true }).fill("2468");
    await press(ada, "Unlock");
    await follow(ada, "Your standing orders are paused");
    await expect(ada.getByText("It pays nothing until you keep it")).toBeVisible();
    await inspect(ada, "standing-paused");
    expect(await instalments(valley)).toEqual(["completed"]);
    await press(ada, "Keep it");
    await expect.poll(() => instalments(valley)).toEqual(["confirmation", "completed"]);
    await follow(ada, "Held");
    await press(ada, "Cancel it");
    await expect(heading(ada, "Cancelled, not paid")).toBeVisible();
    await tab(ada, "Pay");
    await follow(ada, "Standing orders");
    await expect(ada.getByText("Next on")).toBeVisible();
    await inspect(ada, "standing-list");

    valley.leapTo(noonOfSecond(3));
    await expect.poll(() => instalments(valley)).toEqual(["completed", "released", "completed"]);
    await audit();
    expect(await taken(valley, "Hugo")).toEqual([1000, 1100, 1000]);
    for (const asked of months) {
      const { accounts } = await read(valley, "Sam", "steward", "report", "--month", asked);
      for (const name of ["Ada", "Hugo"]) {
        const { summary } = await read(valley, name, "statement", "--month", asked);
        expect.soft(accounts.find(({ member }) => member === name), `${name}, ${asked}`).toMatchObject(summary);
      }
    }
    expect(await read(valley, "Sam", "steward", "dues", "Hugo", "12", "--first-month", months[0])).toMatchObject({ collected: 3100, owing: expect.arrayContaining([
      expect.objectContaining({ member: "Ada", owes: 500, overdue: 0 }), expect.objectContaining({ member: "Ines", owes: 3600, overdue: 2400 })]) });
  });

  test("a month that a lost handset has paid is found by an order that is set up again, and is not paid by one that is stopped and set up again", async ({ valley }) => {
    const first = ["--first-month", month(noonOfSecond(1))];
    await setRent(valley, "10", ...first);
    valley.leapTo(noonOfSecond(1));
    await expect.poll(() => instalments(valley)).toEqual(["completed"]);
    await valley.cli("Ada", ["standing-order", "stop", (await orders(valley))[0].id]);
    await setRent(valley, "12", ...first);
    await expect.poll(async () => (await orders(valley))[0].next).toContain(month(noonOfSecond(2)));
    await recover(valley);
    await setRent(valley, "10", ...first);
    await expect.poll(() => instalments(valley)).toEqual(["completed"]);
    expect(await taken(valley, "Hugo")).toEqual([1000]);
  });
});
