// Every sum and state that the pages show of a sale, a refund or a payment is true.

import { expect, follow, heading, inspect, pays, press, saved, tab, test } from "./valley.js";

const today = (page) => page.getByRole("region", { name: "Today" });

test("a sale shows its tip, its second payment and its part refunds", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 300 })).body;
  await valley.cli("Ada", ["pay", "Bruno", "3.20", "--sale", number, "--wait"]);
  const [bruno, sale] = [await valley.open("Bruno", "till"), await valley.open("Bruno", "sale?id=1")];
  await expect(heading(sale, "Paid")).toBeVisible();
  await expect(sale.getByText("0.20 over its price")).toBeVisible();

  const refund = async (left, sum) => {
    await follow(bruno, "Ada");
    await bruno.getByRole("link", { name: "Refund", exact: true }).click();
    await expect(bruno.getByLabel("Amount to refund")).toHaveValue(left);
    await bruno.getByLabel("Amount to refund").fill(sum);
    await press(bruno, "Pay the refund");
    await expect(heading(bruno, "Paid")).toBeVisible();
    await tab(bruno, "Till");
  };
  await refund("0.20", "0.20");
  await expect(today(bruno).getByRole("list", { name: "Paid" }).getByRole("listitem")).toContainText("0.20 refunded");
  await refund("3.00", "0.20");
  await expect(today(bruno)).toContainText("less 0.40 refunded2.80");
  await inspect(bruno, "till-refunded");
  await refund("2.80", "2.80");
  await expect(heading(sale, "Refunded")).toBeVisible();

  const ada = await valley.open("Ada", "till");
  await expect(today(ada)).toContainText("0 payments0.00");
  await tab(ada, "Home");
  await follow(ada, "+2.80");
  await expect(heading(ada, "Refunded to you")).toBeVisible();
  await expect(ada.getByRole("link", { name: "Refund", exact: true })).toHaveCount(0);

  await valley.cli("Edith", ["pay", "Bruno", "3", "--sale", number, "--wait"]);
  await expect(sale.getByRole("list", { name: "Payments for this sale" }).getByRole("listitem")).toHaveText([/Ada.*3\.20 refunded/, /Edith/]);
  await inspect(sale, "sale-paid-twice");
  await bruno.getByText("End the day").click();
  await press(bruno, "Begin a new day");
  await expect(today(bruno)).toContainText("0 payments0.00");
});

test("correcting the customer of a request cancels the first, whose button goes", async ({ valley }) => {
  const [bruno, edith] = [await valley.open("Bruno", "ask?id=5&amount=380&customer=Edith"), await valley.open("Edith", "texts")];
  await press(bruno, "Send the request");
  await follow(edith, "Please pay 3.80");
  const button = edith.getByRole("link", { name: "Pay 3.80", exact: true });
  await expect(button).toBeVisible();

  await bruno.goBack();
  await bruno.getByRole("link", { name: "Back", exact: true }).click();
  await follow(bruno, "Ada");
  await expect(bruno.getByText("takes the place of your request to Edith")).toBeVisible();
  await press(bruno, "Send the request");
  await expect(bruno.getByRole("list", { name: "Not paid yet" }).getByRole("listitem")).toHaveText([/Ada/]);
  await expect(edith.getByRole("log")).toContainText("Cancelled: do not pay 3.80");
  await expect(button).toHaveCount(0);
});

test("a payment to a handset that is off says so, is exported as paid out, and explains a late cancel", async ({ valley }) => {
  await valley.mischief({ do: "kill", node: (await valley.handset("Bruno")).name });
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 333 });
  const ada = await valley.open("Ada", "payment?id=1");
  await expect(ada.getByText("Their handset has not confirmed it yet")).toBeVisible();
  await valley.api("Ada", "/v1/payments/1/release", {});
  await ada.reload();
  await expect(ada.getByText("It could not be cancelled, and the money is theirs")).toBeVisible();
  expect((await saved(await valley.open("Ada", "statement"), "Export as CSV")).text).toContain('"pending","",3.33,"",""');
});

test("an old refusal gives the sum that was left then, and a balance can be checked afresh", async ({ valley }) => {
  const account = async () => (await valley.api("Ada", "/v1/account")).body;
  await expect.poll(async () => (await account()).checked).toBe(true);
  const { room } = await account();
  await pays(valley, "Ada", "Bruno", "900");
  await pays(valley, "Ada", "Bruno", "1");
  const ada = await valley.open("Ada");
  await follow(ada, "Refused");
  await expect(ada.getByText(`more than the ${(room / 100).toFixed(2)} that you had left`)).toBeVisible();

  await tab(ada, "Home");
  await expect(ada.getByText("confirmed it as of")).toBeVisible();
  await inspect(ada, "home-checked");
  const { now_s } = await account();
  await press(ada, "Check now");
  await expect.poll(async () => (await account()).checked_s ?? 0).toBeGreaterThanOrEqual(now_s);
});

test("a long note is counted as it is typed, and its payee can read all of it", async ({ valley }) => {
  const ada = await valley.open("Ada", "pay?payee=Bruno");
  await ada.getByLabel("Note").fill("ж".repeat(120));
  await expect(ada.getByText("Too long by 20")).toBeVisible();
  const note = "cheese ".repeat(28).trim();
  await valley.cli("Ada", ["pay", "Bruno", "1", "--note", note, "--wait"]);
  const bruno = await valley.open("Bruno", "till");
  await follow(bruno, "Ada");
  await expect(heading(bruno, "Paid to you")).toBeVisible();
  expect(await bruno.getByText(note).evaluate(({ parentElement }) => parentElement.scrollWidth <= parentElement.clientWidth)).toBe(true);
});
