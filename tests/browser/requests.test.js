// A request's button asks for what is still owed, and only while it is.

import { expect, follow, heading, inspect, press, restartWithClockBack, test } from "./valley.js";

async function ask(valley, amount) {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount, customer: "Ada" })).body;
  await expect.poll(async () => (await valley.api("Ada", "/v1/inbox")).body).toHaveLength(1);
  return number;
}

const buttons = (page) => page.getByRole("log").getByRole("link");

test("after a part payment the button asks for the rest", async ({ valley }) => {
  const number = await ask(valley, 800);
  await valley.cli("Ada", ["pay", "Bruno", "5", "--sale", number, "--wait"]);
  const ada = await valley.open("Ada", "chat?name=Bruno");
  expect(await buttons(ada).textContent()).toBe("Pay 3.00");
  await inspect(ada, "request-part");
  await follow(ada, "Pay 3.00");
  await expect(ada.getByText(new RegExp(`Sale .*${String(number).slice(-4)}`))).toBeVisible();
  await press(ada, "Pay 3.00");
  await expect(heading(ada, "Paid")).toBeVisible();
  expect((await valley.api("Bruno", "/v1/sales/1")).body).toMatchObject({ state: "paid", over: 0 });
  expect((await valley.api("Bruno", "/v1/texts")).body).toHaveLength(1);
});

test("the button asks for less as others pay, and goes once they have paid it all", async ({ valley }) => {
  const number = await ask(valley, 800);
  const ada = await valley.open("Ada", "chat?name=Bruno");
  await valley.cli("Edith", ["pay", "Bruno", "3", "--sale", number, "--wait"]);
  await expect(buttons(ada)).toHaveText("Pay 5.00");
  await valley.cli("Hugo", ["pay", "Bruno", "6", "--sale", number, "--wait"]);
  await restartWithClockBack(valley, "Bruno", 0);
  await expect(buttons(ada)).toHaveCount(0);
  await inspect(ada, "request-paid-by-others");
  expect((await valley.api("Bruno", "/v1/texts")).body.map(({ body }) => body.split(" (")[0]))
    .toEqual(["Please pay 8.00", "Someone else has paid 3.00 of 8.00", "Someone else has paid 8.00 of 8.00"]);
});

test("a request warns of a payment by name, and has no button once it has lapsed", async ({ valley }) => {
  await ask(valley, 450);
  await valley.cli("Ada", ["pay", "Bruno", "4.50", "--wait"]);
  const ada = await valley.open("Ada", "chat?name=Bruno");
  await expect(buttons(ada)).toHaveText("Pay 4.50");
  expect.soft(await ada.getByRole("log").textContent()).toContain("You have paid them this sum by name since");
  await restartWithClockBack(valley, "Ada", -13 * 3600);
  const later = await valley.open("Ada", "chat?name=Bruno");
  await expect(later.getByRole("log")).toContainText("Please pay");
  expect(await buttons(later).count()).toBe(0);
  await expect(later.getByRole("log")).toContainText("This request has lapsed");
  await inspect(later, "request-lapsed");
});
