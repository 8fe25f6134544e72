// A stallholder who taps without looking, and sales that are not one payment of their price.

import { expect, follow, heading, inspect, press, tab, test } from "./valley.js";

const sell = async (valley, id, amount) => (await valley.api("Bruno", "/v1/sales", { id, amount })).body.number;
const pay = (valley, payer, sum, number) => valley.cli(payer, ["pay", "Bruno", sum, "--sale", number, "--wait"]);

test("Next customer stays under the finger as an order comes, and a cancelled sale says that it may be paid", async ({ valley }) => {
  const number = await sell(valley, 1, 450);
  const bruno = await valley.open("Bruno", "sale?id=1");
  const next = bruno.getByRole("link", { name: "Next customer" });
  await expect(heading(bruno, "Not paid yet")).toBeVisible();
  const before = await next.boundingBox();
  await inspect(bruno, "sale-waiting");
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 450, sale: number });
  await expect(heading(bruno, "Order in hand, not yet paid")).toBeVisible();
  expect(await next.boundingBox()).toEqual(before);
  await bruno.mouse.click(before.x + before.width / 2, before.y + before.height - 4);
  await expect(bruno.getByLabel("Price")).toBeVisible();

  await follow(bruno, "Order in hand");
  await press(bruno, "Cancel this sale");
  await expect(heading(bruno, "Cancelled, but it may still be paid")).toBeVisible();
  await inspect(bruno, "sale-cancelled-in-hand");
  await valley.mischief({ do: "heal" });
  await tab(bruno, "Till");
  await expect(bruno.getByRole("list", { name: "Paid", exact: true })).toContainText(`cancelled sale ${number}`);
  await inspect(bruno, "till-paid-late");
  await follow(bruno, "refund?");
  await expect(bruno.getByText("That sale had been cancelled")).toBeVisible();
});

test("a control that news has just moved takes no tap, and one that has stayed does", async ({ valley }) => {
  await sell(valley, 1, 100);
  const bruno = await valley.open("Bruno", "till");
  await bruno.getByRole("link", { name: "1.00" }).click({ trial: true });
  // It looks as the new ticket takes the old one's place, before any timer can run.
  const watching = await bruno.evaluateHandle(() => {
    const [tickets, key] = [document.querySelector(".tickets"), document.querySelector(".keys button")];
    const under = ({ x, y }) => document.elementFromPoint(x + 20, y + 20).closest("a, button")?.textContent ?? null;
    const places = [tickets.firstChild, key].map((it) => it.getBoundingClientRect());
    const changed = new Promise((resolve) => new MutationObserver(resolve).observe(tickets, { childList: true }));
    return { seen: changed.then(() => new Promise(requestAnimationFrame)).then(() => places.map(under)) };
  });
  await sell(valley, 2, 200);
  expect(await watching.evaluate(({ seen }) => seen)).toEqual([null, "1"]);
  await follow(bruno, "2.00");
  await expect(heading(bruno, "Not paid yet")).toBeVisible();
});

test("the keys stay put as items are added up or refused, and the latest payment is in view over five tickets", async ({ valley }) => {
  for (let id = 1; id <= 5; id++) await sell(valley, id, 100 * id);
  const bruno = await valley.open("Bruno", "till");
  const key = bruno.getByRole("button", { name: "1", exact: true });
  const before = await key.boundingBox();
  await press(bruno, "Show code");
  for (const sign of ["2", "Add an item", "3"]) await press(bruno, sign);
  await pay(valley, "Ada", "6", await sell(valley, 6, 600));
  await expect(bruno.getByRole("list", { name: "Paid", exact: true })).toContainText("Ada");
  expect(await key.boundingBox()).toEqual(before);
  await expect(bruno.getByText("Ada").first()).toBeInViewport();
  await inspect(bruno, "till-rush");
  const [download] = await Promise.all([bruno.waitForEvent("download"), press(bruno, "Export")]);
  expect(download.suggestedFilename()).toMatch(/^takings-\d{4}-\d\d-\d\d\.csv$/);
});

test("a sale that is paid in two parts has a receipt for each, and a refund offers only what came over", async ({ valley }) => {
  const number = await sell(valley, 1, 800);
  const bruno = await valley.open("Bruno", "sale?id=1");
  await pay(valley, "Ada", "5", number);
  await expect(bruno.getByText("so 3.00 is not paid")).toBeVisible();
  expect.soft(await bruno.locator("p.figure").textContent()).toBe("3.00 left of 8.00");
  await inspect(bruno, "sale-part");
  await pay(valley, "Edith", "4", number);
  await expect(bruno.getByRole("link", { name: "Receipt" })).toHaveText(["Receipt for 5.00", "Receipt for 4.00"]);
  await follow(bruno, "Receipt for 4.00");
  await expect(bruno.getByText(`one of 2 payments for sale ${number}, which come to 9.00`)).toBeVisible();
  await inspect(bruno, "receipt-part");
  await follow(bruno, "Refund");
  await expect(bruno.getByLabel("Amount to refund")).toHaveValue("1.00");
});

test("Check now is drawn on one line", async ({ valley }) => {
  const ada = await valley.open("Ada");
  const { width, height } = await ada.getByRole("button", { name: "Check now" }).boundingBox();
  expect(width).toBeGreaterThan(2 * height);
  await inspect(ada, "home-checked");
});
