import { writeFileSync } from "node:fs";
import jsQR from "jsqr";
import { PNG } from "pngjs";
import { MALLORY, expect, follow, heading, inspect, press, problem, restartWithClockBack, saved, tab, test } from "./valley.js";

async function keyIn(till, price, how) {
  for (const key of price) await press(till, key === "." ? "Point" : key);
  await press(till, how);
}

/** Reads the code off the screen, as a camera would, and follows it on the customer's own handset. */
async function scan(till, customer) {
  await till.bringToFront();
  const { data, width, height } = PNG.sync.read(await till.getByRole("img", { name: "Code to scan" }).screenshot());
  await customer.goto(new URL(new URL(jsQR(data, width, height).data).hash, customer.url()).href);
}

test("a stallholder serves one customer by code and the next by radio, and refunds once", async ({ valley }) => {
  const [ada, edith, bruno] = [await valley.open("Ada"), await valley.open("Edith", "texts"), await valley.open("Bruno", "till")];
  await press(bruno, "Show code");
  await expect(problem(bruno)).toContainText("in digits");
  await keyIn(bruno, "4.5", "Show code");
  await scan(bruno, ada);
  await inspect(bruno, "sale");
  await follow(bruno, "Next customer");
  await keyIn(bruno, "3.80", "Ask by radio");
  await follow(bruno, "Edith");
  await bruno.getByLabel("What is it for?").fill("goat's cheese");
  await inspect(bruno, "ask");
  await press(bruno, "Send the request");
  const waiting = bruno.getByRole("list", { name: "Not paid yet" }).getByRole("listitem");
  await expect(waiting).toHaveCount(2);

  await follow(edith, "Please pay 3.80");
  await expect(edith.getByRole("log")).toBeVisible();
  await inspect(edith, "request");
  await follow(edith, "Pay 3.80");
  await press(edith, "Pay 3.80");
  await expect(waiting).toHaveText([/4\.50/]);
  await inspect(bruno, "till");
  await press(ada, "Pay 4.50");
  await expect(waiting).toHaveCount(0);
  await expect(bruno.getByRole("region", { name: "Today" })).toContainText("2 payments8.30");
  await tab(edith, "Texts");
  await follow(edith, "Please pay 3.80");
  await expect(edith.getByRole("log")).toContainText("Paid");

  await follow(bruno, "Edith");
  await follow(bruno, "Refund");
  await bruno.getByLabel("Amount to refund").fill("5");
  await press(bruno, "Pay the refund");
  await expect(problem(bruno)).toHaveText("They paid 3.80: refund that much or less.");
  await inspect(bruno, "refund");
  await bruno.getByLabel("Amount to refund").fill("3.80");
  await press(bruno, "Pay the refund");
  await expect(heading(bruno, "Paid")).toBeVisible();
  expect(await valley.cli("Bruno", ["refund", "Edith", 0])).toContain("completed");
  await tab(bruno, "Till");
  await expect(bruno.getByRole("region", { name: "Today" })).toContainText("less 3.80 refunded4.50");
  expect((await saved(bruno, "Export")).text.trim().split("\n")).toHaveLength(4);
  expect(JSON.parse(await valley.cli("Bruno", ["till", "--json"]))).toMatchObject({ total: 830, refunded: 380, waiting: [] });
});

test("of two sales at one price, the one that was scanned has its order in hand and then turns green", async ({ valley }) => {
  const [ada, bruno] = [await valley.open("Ada"), await valley.open("Bruno", "till")];
  await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450 });
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await keyIn(bruno, "4.5", "Show code");
  await scan(bruno, ada);
  await follow(ada, "Change");
  await ada.getByLabel("Note").fill("the ripe one");
  await press(ada, "Continue");
  await press(ada, "Pay 4.50");
  await expect(heading(bruno, "Order in hand, not yet paid")).toBeVisible();
  await inspect(bruno, "sale-ordered");
  expect(await valley.cli("Bruno", ["till"])).toContain("order in hand from Ada, not yet paid");
  await follow(bruno, "Next customer");
  const waiting = bruno.getByRole("list", { name: "Not paid yet" }).getByRole("listitem");
  await expect(waiting).toHaveText([/Ada.*Order in hand/, /4\.50/]);
  await inspect(bruno, "till-ordered");

  await valley.mischief({ do: "heal" });
  await expect(bruno.getByRole("list", { name: "Paid", exact: true })).toContainText("the ripe one");
  await expect(waiting).toHaveCount(1);
  expect((await valley.api("Bruno", "/v1/sales/1")).body).toMatchObject({ state: "waiting", order_from: null });
});

test("a payment by name pays no sale, and puts none in doubt", async ({ valley }) => {
  await expect.poll(async () => (await valley.api("Bruno", "/v1/account")).body.checked).toBe(true);
  await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450 });
  await valley.cli("Ada", ["pay", "Bruno", "4.50", "--wait"]);
  expect((await valley.api("Bruno", "/v1/sales/1")).body).toMatchObject({ state: "waiting", may_be_paid: false });
  expect(await valley.cli("Bruno", ["till"])).toContain("no sale: paid by Ada");
});

test("a sale that has come back with a backup is not called unpaid, and says when it is cancelled", async ({ valley }) => {
  const [backup, HARROW_WORDS] = [test.info().outputPath("bruno.harrow"), await valley.words("Bruno")];
  await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450 });
  await valley.cli("Bruno", ["backup", backup]);
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await valley.mischief({ do: "lose", node: (await valley.handset("Bruno")).name });
  await valley.cli("Bruno", ["recover", "--backup", backup], { HARROW_WORDS, HARROW_NEW_PIN: "1111" });
  expect(await valley.cli("Bruno", ["till"], { HARROW_PIN: "1111" })).toContain("may have been paid");
  const bruno = await valley.open("Bruno", "till");
  await bruno.getByLabel("PIN", { exact: true }).fill("1111");
  await press(bruno, "Unlock");
  await tab(bruno, "Till");
  await follow(bruno, "May be paid");
  await expect(heading(bruno, "Cannot tell if it is paid")).toBeVisible();
  await expect(bruno.getByRole("status").getByRole("img", { name: /code/i })).toBeVisible();
  await inspect(bruno, "sale-in-doubt");
  await press(bruno, "Cancel this sale");
  await expect(bruno.getByText("This sale is cancelled.")).toBeVisible();
});

test("a sale asks for what is left of it, and a part that was given back pays nothing", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 1000 })).body;
  const pay = (payer, sum) => valley.cli(payer, ["pay", "Bruno", sum, "--sale", number, "--wait"]);
  const refundLast = async () => {
    const { customer, seq } = (await valley.api("Bruno", "/v1/sales/1")).body.payments.at(-1);
    await expect.poll(() => valley.cli("Bruno", ["refund", customer, seq])).toContain("completed");
  };
  const [ada, bruno] = [await valley.open("Ada"), await valley.open("Bruno", "sale?id=1")];
  await pay("Ada", "4.00");
  await expect(bruno.getByText("so 6.00 is not paid")).toBeVisible();
  await scan(bruno, ada);
  await expect(ada.getByRole("button", { name: "Pay 6.00" })).toBeVisible();
  await expect(ada.getByText("You have already put 4.00 towards this sale")).toBeVisible();
  await refundLast();
  await press(ada, "Pay 6.00");
  await expect(bruno.getByText("so 4.00 is not paid")).toBeVisible();
  await expect(heading(bruno, "Not paid yet")).toBeVisible();
  await pay("Edith", "4.00");
  await expect(bruno.getByText("by Ada and Edith")).toBeVisible();

  await pay("Hugo", "10.00");
  await follow(bruno, "Next customer");
  const paid = bruno.getByRole("list", { name: "Paid", exact: true });
  await expect(paid).toContainText("10.00 over the price");
  expect(await paid.locator("small").evaluateAll((all) => all.filter((it) => it.scrollWidth > it.clientWidth).length)).toBe(0);
  await refundLast();
  await expect(paid).not.toContainText("over the price");
});

test("a refunded payment that a blank till recovers pays no new sale, and is not refunded again", async ({ valley }) => {
  const till = async () => JSON.parse(await valley.cli("Bruno", ["till", "--json"], { HARROW_PIN: "1111" }));
  const backup = test.info().outputPath("ada.harrow");
  await valley.cli("Ada", ["backup", backup]);
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450 })).body;
  await valley.cli("Ada", ["pay", "Bruno", "4.50", "--sale", number, "--wait"]);
  await expect.poll(async () => (await till()).paid).toMatchObject([{ id: 1 }]);
  const [{ seq }] = (await till()).paid;
  await expect.poll(() => valley.cli("Bruno", ["refund", "Ada", seq])).toContain("completed");

  const replace = async (name, ...options) => {
    const HARROW_WORDS = await valley.words(name);
    await valley.mischief({ do: "lose", node: (await valley.handset(name)).name });
    await valley.cli(name, ["recover", ...options], { HARROW_WORDS, HARROW_NEW_PIN: "1111" });
  };
  await replace("Bruno");
  await valley.cli("Bruno", ["sell", "4.50"], { HARROW_PIN: "1111" });
  await replace("Ada", "--backup", backup);
  await expect.poll(async () => (await till()).paid).toHaveLength(1);
  await expect.poll(till).toMatchObject({ total: 450, refunded: 450, waiting: [{ amount: 450 }], paid: [{ id: null, seq, refunded: 450, refundable: 0 }] });

  const bruno = await valley.open("Bruno", "till");
  await bruno.getByLabel("PIN", { exact: true }).fill("1111");
  await press(bruno, "Unlock");
  await tab(bruno, "Till");
  await expect(bruno.getByRole("list", { name: "Paid", exact: true })).toContainText("Refunded");
  await inspect(bruno, "till-recovered");
  await follow(bruno, "Ada");
  await expect(bruno.getByText("4.50 was refunded from another handset")).toBeVisible();
  await expect(bruno.getByRole("link", { name: "Refund" })).toHaveCount(0);
  await inspect(bruno, "receipt-recovered");
  await expect(valley.cli("Bruno", ["refund", "Ada", seq], { HARROW_PIN: "1111" })).rejects.toThrow("4.50 of that payment was refunded from another handset");
  await expect.poll(() => valley.cli("Bruno", ["balance"], { HARROW_PIN: "1111" })).toContain("Bruno: 0.00");
});

test("a stall's code carries a hostile name whole, and its receipt verifies unless it is altered", async ({ valley }) => {
  const [ada, stall] = [await valley.open("Ada"), await valley.open(MALLORY, "till")];
  await follow(stall, "My stall’s code");
  await scan(stall, ada);
  await inspect(stall, "stall-code");
  await expect(heading(ada, MALLORY)).toBeVisible();
  await expect(ada.getByLabel("Amount")).toHaveValue("");
  await ada.getByLabel("Amount").fill("2");
  await press(ada, "Continue");
  await press(ada, "Pay 2.00");

  await tab(stall, "Till");
  await follow(stall, "Ada");
  const { path, text } = await saved(stall, "Save the receipt");
  await inspect(stall, "receipt");
  const verify = () => valley.cli("Hugo", ["verify", path, "--json"]);
  expect(JSON.parse(await verify())).toMatchObject({ payer: "Ada", payee: MALLORY, amount: 200 });
  const receipt = JSON.parse(text);
  const forged = receipt.certificate.replace(/.(?=.{20}$)/, (digit) => (digit === "0" ? "1" : "0"));
  for (const change of [{ amount: 2000 }, { payee: "Bruno" }, { payer: "Hugo" }, { seq: 1 }, { signers: ["quarry"] }, { exchange: "Another" }, { certificate: forged }]) {
    writeFileSync(path, JSON.stringify({ ...receipt, ...change }));
    await expect(verify()).rejects.toThrow("NOT genuine");
  }
});

test("with fifty sales waiting the till shows them all, and one can be cancelled", async ({ valley }) => {
  for (let id = 1; id <= 50; id++) await valley.api("Bruno", "/v1/sales", { id, amount: 100 + 10 * id });
  const bruno = await valley.open("Bruno", "till");
  await expect(heading(bruno, "50 not paid yet")).toBeVisible();
  await inspect(bruno, "till-busy");
  await follow(bruno, "1.10");
  await press(bruno, "Cancel this sale");
  await expect(heading(bruno, "Cancelled, not paid")).toBeVisible();
  await follow(bruno, "Next customer");
  await expect(heading(bruno, "49 not paid yet")).toBeVisible();
});

test("a busy till takes a lease, sells at once after a crash, and its open sales of one price are each paid by their own payment", async ({ valley }) => {
  const numbers = [];
  const sell = async () => {
    const { status, body } = await valley.api("Bruno", "/v1/sales", { id: numbers.length, amount: 450 }).catch(() => ({}));
    return status === 200 ? numbers.push(body.number) && body.number : NaN;
  };
  const [DRAWN, ids] = [2 ** 49, []];
  for (let life = 0; life < 2; life++) {
    await expect.poll(sell).toBeGreaterThanOrEqual(DRAWN);
    ids.push(numbers.length - 1);
    await expect.poll(sell).toBeLessThan(DRAWN);
    await sell();
    ids.push(numbers.length - 1);
    await restartWithClockBack(valley, "Bruno", 0);
  }
  expect(new Set(numbers).size).toBe(numbers.length);
  for (const id of ids) await valley.cli("Ada", ["pay", "Bruno", "4.50", "--sale", numbers[id], "--wait"]);
  const { paid } = (await valley.api("Bruno", "/v1/till")).body;
  expect(paid.map(({ id, state }) => [id, state]).reverse()).toEqual(ids.map((id) => [id, "paid"]));
  expect((await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 1, sale: 2 ** 52 })).status).toBe(422);
});

test("a sale is paid and counted today whichever way the till's clock is wrong, and a refused one is not opened", async ({ valley }) => {
  const sell = async (id) => (await valley.api("Bruno", "/v1/sales", { id, amount: 450 })).body;
  const pay = async ({ id, number }) => {
    await valley.cli("Ada", ["pay", "Bruno", "4.50", "--sale", number, "--wait"]);
    await expect.poll(async () => (await valley.api("Bruno", `/v1/sales/${id}`)).body.state).toBe("paid");
  };
  await restartWithClockBack(valley, "Bruno", -3 * 86400);
  const [first, second] = [await sell(1), await sell(2)];
  await pay(first);
  const { next_tick } = (await valley.api("Bruno", "/v1/till")).body;
  await restartWithClockBack(valley, "Bruno", Infinity);
  await pay(second);
  expect((await valley.api("Bruno", `/v1/till?since_tick=${next_tick}`)).body.paid).toMatchObject([{ id: 2 }]);
  await restartWithClockBack(valley, "Bruno", -6 * 86400);
  await expect.poll(async () => (await valley.api("Bruno", "/v1/till")).body).toMatchObject({ count: 2, total: 900 });

  await valley.api("Bruno", "/v1/texts", { id: 3, recipient: "Ada", body: "Thank you" });
  expect((await valley.api("Bruno", "/v1/sales", { id: 3, amount: 450, customer: "Ada" })).status).toBe(422);
  expect((await valley.api("Bruno", "/v1/sales/3")).status).toBe(404);
});

test("the day's refunds and its export are the same after the till's clock has been changed", async ({ valley }) => {
  const expectTheDay = async () => {
    await expect.poll(async () => (await valley.api("Bruno", "/v1/till")).body).toMatchObject({ count: 1, total: 450, refunded: 100 });
    const { text } = await saved(await valley.open("Bruno", "till"), "Export");
    expect(text.trim().split("\n").slice(1).map((line) => line.split(",").slice(4, 6).join()).sort()).toEqual(['"",1.00', '4.50,""']);
  };
  await valley.cli("Ada", ["pay", "Bruno", "4.50", "--wait"]);
  const [{ seq }] = (await valley.api("Bruno", "/v1/takings")).body;
  await valley.api("Bruno", "/v1/refunds", { payer: "Ada", seq, amount: 100 });
  await expectTheDay();
  await restartWithClockBack(valley, "Bruno", -3 * 86400);
  await expectTheDay();
});
