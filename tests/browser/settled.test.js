// No page leads a member to pay or refund what is settled, or to take a part payment for the whole.

import { call, expect, follow, heading, inspect, pays, press, problem, tab, test } from "./valley.js";

const PIN = { HARROW_PIN: "1111" };
const read = async (valley, name, ...words) => JSON.parse(await valley.cli(name, [...words, "--json"], PIN));
const backupFile = () => test.info().outputPath("till.harrow");
const lose = async (valley, name) => valley.mischief({ do: "lose", node: (await valley.handset(name)).name });
const restore = async (valley, name) =>
  valley.cli(name, ["recover", "--backup", backupFile()], { HARROW_WORDS: await valley.words(name), HARROW_NEW_PIN: PIN.HARROW_PIN });

async function openLocked(valley, name, view) {
  const page = await valley.open(name);
  await page.getByLabel("PIN", { exact: true }).fill(PIN.HARROW_PIN);
  await press(page, "Unlock");
  await tab(page, "Till");
  await page.evaluate((hash) => (location.hash = hash), `/${view}`);
  return page;
}

async function sendBill(valley, amount) {
  const { number } = (await valley.api("Bruno", "/v1/bills", { id: 1, amount, customer: "Ada" })).body;
  await expect.poll(async () => (await valley.api("Ada", "/v1/bills")).body.to_pay).toHaveLength(1);
  return number;
}

test("a refund that repeats a lost handset's is told of that one's sum, and is not advised by name", async ({ valley }) => {
  await pays(valley, "Hugo", "Bruno", "10");
  await valley.cli("Bruno", ["backup", backupFile()]);
  const refund = (id) => read(valley, "Bruno", "refund", "Hugo", 0, "--amount", "7", "--id", id);
  await expect.poll(() => refund(1)).toMatchObject({ state: "completed" });
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await lose(valley, "Bruno");
  await restore(valley, "Bruno");
  await refund(2);
  await valley.mischief({ do: "heal" });
  await expect.poll(() => refund(2)).toMatchObject({ waiting: "confirmation" });

  const bruno = await openLocked(valley, "Bruno", "receipt?payer=Hugo&seq=0");
  expect.soft(await bruno.getByText("was refunded from another handset").textContent()).toMatch(/^7\.00/);
  await expect(valley.cli("Bruno", ["confirm", 2], PIN)).rejects.toThrow("7.00 of that payment was refunded from another handset");
  await follow(bruno, "Refund of 7.00");
  await expect(bruno.getByText("do not give that back a second time")).toBeVisible();
  await expect(bruno.getByRole("button", { name: "Cancel it" })).toBeVisible();
  expect(await bruno.getByRole("button", { name: "pay it" }).count()).toBe(0);
  await inspect(bruno, "refund-made-elsewhere");
});

test("a paid sale that a restored till ends before its payment is back is not called paid late", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450 })).body;
  await valley.cli("Bruno", ["backup", backupFile()]);
  await valley.cli("Hugo", ["pay", "Bruno", "4.50", "--sale", number, "--wait"]);
  await lose(valley, "Bruno");
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await restore(valley, "Bruno");
  await valley.cli("Bruno", ["cancel-sale", 1], PIN);
  await valley.mischief({ do: "heal" });

  const bruno = await openLocked(valley, "Bruno", "sale?id=1");
  await expect(heading(bruno, "Paid")).toBeVisible();
  expect(await bruno.getByText("refund it").count()).toBe(0);
  expect(await valley.cli("Bruno", ["till"], PIN)).not.toContain("after the sale was cancelled");
});

test("a bill whose sum was paid by name says so wherever it can be paid", async ({ valley }) => {
  await sendBill(valley, 1200);
  await pays(valley, "Ada", "Bruno", "12");
  expect(await valley.cli("Ada", ["bills"])).toContain("by name has settled it");
  const ada = await valley.open("Ada");
  await expect(ada.getByRole("link", { name: "1 bill to pay" })).toContainText("by name");
  await follow(ada, "1 bill to pay");
  await expect(ada.getByRole("list", { name: "To pay" })).toContainText("this sum by name since");
  await inspect(ada, "bills-paid-by-name");
  await follow(ada, "Pay 12.00");
  await expect(heading(ada, "Check and pay")).toBeVisible();
  await expect(ada.getByText("this sum by name since")).toBeVisible();
});

test("a bill that is withdrawn while its page is open is paid from neither that nor the command line", async ({ valley }) => {
  const number = await sendBill(valley, 1200);
  const [stale, live] = [await valley.open("Ada", "bills"), await valley.open("Ada", "bills")];
  for (const page of [stale, live]) {
    await follow(page, "Pay 12.00");
    await expect(heading(page, "Check and pay")).toBeVisible();
  }
  await new Promise((stall) => stale.route("**/v1/feed*", stall));
  await valley.api("Bruno", "/v1/sales/1/cancel", {});
  await expect.poll(() => valley.cli("Ada", ["inbox"])).toContain("Cancelled");
  await expect(valley.cli("Ada", ["pay", "Bruno", "12", "--sale", number])).rejects.toThrow("withdrawn");
  await press(stale, "Pay 12.00");
  for (const page of [stale, live]) {
    await expect(page.getByText("They have withdrawn this request")).toBeVisible();
    await expect(page.getByRole("button", { name: "Pay 12.00" })).toBeHidden();
  }
  await inspect(live, "confirm-withdrawn");
  expect((await valley.api("Ada", "/v1/payments")).body).toEqual([]);
});

test("a bill that others pay while its page is open asks again, and is then refused", async ({ valley }) => {
  const number = await sendBill(valley, 1200);
  const ada = await valley.open("Ada", "bills");
  await follow(ada, "Pay 12.00");
  await expect(heading(ada, "Check and pay")).toBeVisible();
  await new Promise((stall) => ada.route("**/v1/feed*", stall));
  await valley.cli("Hugo", ["pay", "Bruno", "5", "--sale", number, "--wait"]);
  await expect.poll(() => valley.cli("Ada", ["inbox"])).toContain("paid 5.00");
  await press(ada, "Pay 12.00");
  expect((await valley.api("Ada", "/v1/payments")).body).toEqual([]);
  await expect(problem(ada)).toContainText("Nothing was paid");
  await expect(ada.getByText("Only 7.00 of this request is left")).toBeVisible();
  await valley.cli("Hugo", ["pay", "Bruno", "7", "--sale", number, "--wait"]);
  await expect.poll(() => valley.cli("Ada", ["inbox"])).toContain("paid 12.00");
  await expect(valley.cli("Ada", ["pay", "Bruno", "12", "--sale", number])).rejects.toThrow("someone else has paid");
});

test("a part payment has no tick over the keypad until the rest has come", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 2000 })).body;
  const bruno = await valley.open("Bruno", "till");
  const tiles = bruno.locator(".just-paid .sum");
  await valley.cli("Hugo", ["pay", "Bruno", "2", "--sale", number, "--wait"]);
  expect(await tiles.textContent()).toBe("Only 2.00");
  await expect(bruno.getByRole("list", { name: "Paid", exact: true })).toContainText(/18\.00 not paid.*Part payment/);
  expect(await valley.cli("Bruno", ["till"])).toMatch(/paid by Hugo.*18\.00 is owed/);
  await inspect(bruno, "till-part-payment");
  await valley.cli("Hugo", ["pay", "Bruno", "18", "--sale", number, "--wait"]);
  await expect(tiles).toHaveText(["✓ 18.00", "✓ 2.00"]);
});

test("the rest of a price has its earlier part listed again, and counted only once", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 2000 })).body;
  await valley.cli("Hugo", ["pay", "Bruno", "2", "--sale", number, "--wait"]);
  await expect.poll(async () => (await valley.api("Bruno", "/v1/till")).body.paid).toMatchObject([{ owed: 1800 }]);
  const { next_tick } = (await valley.api("Bruno", "/v1/till")).body;
  await valley.cli("Hugo", ["pay", "Bruno", "18", "--sale", number, "--wait"]);
  await expect.poll(async () => (await valley.api("Bruno", `/v1/till?since_tick=${next_tick}`)).body)
    .toMatchObject({ count: 1, total: 1800, paid: [{ amount: 1800, owed: 0 }, { amount: 200, owed: 0 }] });
});

test("a withdrawn bill is not paid from a shelf", async ({ valley }) => {
  const pin = { ...PIN, HARROW_NEW_PIN: PIN.HARROW_PIN };
  const ada = (...words) => valley.cli("Ada", words, pin);
  const recover = async (...options) => valley.cli("Ada", ["recover", ...options], { ...pin, HARROW_WORDS: await valley.words("Ada") });
  const number = await sendBill(valley, 1200);
  await expect.poll(async () => (await valley.api("Bruno", "/v1/texts")).body[0].delivered).toBe(true);
  const relays = (await call(valley.link, "/v1/valley")).body.nodes.filter(({ relay }) => relay);
  for (const { name } of relays) await valley.mischief({ do: "kill", node: name });
  await ada("pay", "Ines", "7");
  await ada("pay", "Bruno", "12", "--sale", number);
  await ada("backup", backupFile());
  await lose(valley, "Ada");
  for (const { name } of relays) await valley.mischief({ do: "start", node: name });
  await recover();
  await expect.poll(async () => (await read(valley, "Ada", "account")).checked).toBe(true);
  await ada("pay", "Edith", "1", "--wait");
  expect(await recover("--backup", backupFile())).toContain("on the shelf");
  await valley.api("Bruno", "/v1/sales/1/cancel", {});
  await expect.poll(() => ada("inbox")).toContain("Cancelled");
  const [{ id, waiting }] = await read(valley, "Ada", "shelf");
  await expect(ada("pay-again", id, waiting.find(({ payee }) => payee === "Bruno").id)).rejects.toThrow("withdrawn");
});
