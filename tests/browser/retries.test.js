// A page that has missed an answer, or has stood open, goes by what the handset holds now.

import { expect, heading, loseAnswer, press, problem, restartWithClockBack, test } from "./valley.js";

test("the same words are a new text once the conversation has shown the try whose answer was lost", async ({ valley }) => {
  const ada = await valley.open("Ada", "chat?name=Bruno");
  await loseAnswer(ada, "/v1/texts");
  await ada.getByLabel("Message").fill("Yes");
  await press(ada, "Send");
  await expect(ada.getByRole("log")).toContainText("Delivered");
  await expect.soft(ada.getByLabel("Message")).toHaveValue("");
  await ada.getByLabel("Message").fill("Yes");
  await press(ada, "Send");
  await expect(ada.getByLabel("Message")).toHaveValue("");
  await expect.poll(async () => (await valley.api("Ada", "/v1/texts")).body).toHaveLength(2);
});

test("a tab that stands open warns of a payment that was made since, and a tap before that pays nothing", async ({ valley }) => {
  const ada = await valley.open("Ada", "pay?payee=Bruno&amount=4.50");
  await expect(heading(ada, "Check and pay")).toBeVisible();
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 450 });
  await expect(ada.getByText(/If you go on, you pay/)).toBeVisible();

  const stale = await valley.open("Ada", "pay?payee=Edith&amount=2");
  await expect(heading(stale, "Check and pay")).toBeVisible();
  await new Promise((stall) => stale.route("**/v1/feed*", stall));
  await valley.api("Ada", "/v1/payments", { id: 2, payee: "Edith", amount: 200 });
  await press(stale, "Pay 2.00");
  await expect(problem(stale)).toContainText("Nothing was paid");
  expect((await valley.api("Ada", "/v1/payments")).body).toHaveLength(2);
  await press(stale, "Pay 2.00");
  await expect.poll(async () => (await valley.api("Ada", "/v1/payments")).body).toHaveLength(3);
});

test("a request whose answer is lost asks its customer once, and leads to its sale when that is paid", async ({ valley }) => {
  const bruno = await valley.open("Bruno", "ask?id=7&amount=450&customer=Ada");
  await loseAnswer(bruno, "/v1/sales");
  await press(bruno, "Send the request");
  await expect(problem(bruno)).toContainText("safe to try again");
  const asking = bruno.url();
  await bruno.reload();
  await press(bruno, "Send the request");
  await expect(heading(bruno, "Till")).toBeVisible();
  expect((await valley.api("Bruno", "/v1/texts")).body).toHaveLength(1);

  const sale = async () => (await valley.api("Bruno", "/v1/sales/7")).body;
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 450, sale: (await sale()).number });
  await expect.poll(async () => (await sale()).state).toBe("paid");
  await bruno.goto(asking);
  await expect(heading(bruno, "Paid")).toBeVisible();
});

for (const isRetyped of [true, false]) {
  test(`a sale whose answer was lost is not the next customer's, with the price ${isRetyped ? "keyed in again" : "left"}`, async ({ valley }) => {
    const bruno = await valley.open("Bruno", "till");
    await loseAnswer(bruno, "/v1/sales");
    await bruno.getByLabel("Price").fill("4.50");
    await press(bruno, "Show code");
    await expect(problem(bruno).first()).toContainText("safe to try again");
    const [{ id, number }] = (await valley.api("Bruno", "/v1/till")).body.waiting;
    await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 450, sale: number });
    await expect.poll(async () => (await valley.api("Bruno", `/v1/sales/${id}`)).body.state).toBe("paid");

    if (isRetyped) {
      await bruno.getByLabel("Price").fill("4.5");
    } else {
      await press(bruno, "Show code");
      await expect(problem(bruno).first()).toContainText(`sale ${number}`);
    }
    await press(bruno, "Show code");
    await expect(heading(bruno, "Not paid yet").first()).toBeVisible();
    await expect.poll(async () => (await valley.api("Bruno", "/v1/till")).body.waiting).toHaveLength(1);
  });
}

test("a corrected request that is sent again after a reload cancels the wrong one", async ({ valley }) => {
  await valley.api("Bruno", "/v1/sales", { id: 7, amount: 450, customer: "Edith" });
  const bruno = await valley.open("Bruno", "ask?id=7&amount=450&customer=Ada");
  await loseAnswer(bruno, "/v1/sales");
  await press(bruno, "Send the request");
  await expect(problem(bruno)).toContainText("safe to try again");
  await bruno.reload();
  expect.soft(await bruno.getByText("will be cancelled").textContent()).toContain("Edith");
  await press(bruno, "Send the request");
  await expect(heading(bruno, "Till")).toBeVisible();
  expect((await valley.api("Bruno", "/v1/till")).body.waiting).toMatchObject([{ id: 8, customer: "Ada" }]);
});

test("a request that was paid by its code before it came has no button", async ({ valley }) => {
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 100, sale: 40000 });
  await valley.cli("Bruno", ["text", "Ada", "Please pay 1.00 (sale 40000)"]);
  const log = (await valley.open("Ada", "chat?name=Bruno")).getByRole("log");
  await expect(log).toContainText("before this request came");
  expect(await log.getByRole("link").count()).toBe(0);
});

test("a request that was paid with a tip, or in parts, has no button", async ({ valley }) => {
  for (const sale of [40000, 40001]) await valley.cli("Bruno", ["text", "Ada", `Please pay 1.00 (sale ${sale})`]);
  const log = (await valley.open("Ada", "chat?name=Bruno")).getByRole("log");
  await expect(log.getByRole("link")).toHaveCount(2);
  for (const [id, sale, amount, sum, buttons] of [[1, 40000, 120, "1.20", 1], [2, 40001, 60, "0.60", 1], [3, 40001, 40, "1.00", 0]]) {
    await valley.api("Ada", "/v1/payments", { id, payee: "Bruno", amount, sale });
    await expect(log).toContainText(`Your payments for this sale come to ${sum}`);
    await expect(log.getByRole("link")).toHaveCount(buttons);
  }
});

test("a search for a sale's number finds the same lines in the till and in its statement", async ({ valley }) => {
  const get = async (path) => (await valley.api("Bruno", path)).body;
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 700 })).body;
  await valley.api("Hugo", "/v1/payments", { id: 1, payee: "Bruno", amount: 700, sale: number });
  await expect.poll(() => get("/v1/sales/1")).toMatchObject({ state: "paid" });
  await valley.cli("Hugo", ["pay", "Bruno", "1", "--wait"]);
  await valley.cli("Bruno", ["refund", "Hugo", "0"]);
  await expect.poll(() => get("/v1/till?since_s=0")).toMatchObject({ refunded: 700 });
  const { lines } = await get(`/v1/statement?till=true&since_s=0&search=${number}`);
  expect(lines.map(({ amount }) => amount).sort()).toEqual([-700, 700]);
});

test("a request goes by a cancellation in another folder, and not by a payment from the day before", async ({ valley }) => {
  const inbox = async () => (await valley.api("Ada", "/v1/inbox")).body;
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 100, sale: 40000 });
  await restartWithClockBack(valley, "Ada", -86_400);
  await valley.cli("Bruno", ["text", "Ada", "Please pay 1.00 (sale 40000)"]);
  await expect.poll(inbox).toHaveLength(1);
  await valley.cli("Ada", ["archive", "Bruno"]);
  const ada = await valley.open("Ada", "chat?name=Bruno&archived=true");
  const log = ada.getByRole("log");
  await expect(log).toContainText("Please pay");
  expect(await log.getByRole("link", { name: "Pay 1.00" }).count()).toBe(1);
  await expect(log).toContainText("before this request came");
  await valley.cli("Bruno", ["text", "Ada", "Cancelled: do not pay 1.00 (sale 40000)"]);
  await expect(log.getByRole("link")).toHaveCount(0);
});

test("a hidden tab reads no text", async ({ valley }) => {
  const ada = await valley.open("Ada", "chat?name=Bruno");
  await ada.evaluate(() => Object.defineProperty(document, "hidden", { value: true }).hidden);
  await valley.cli("Bruno", ["text", "Ada", "Eggs?"]);
  await expect(ada.getByRole("log")).toContainText("Eggs?");
  await expect(ada.locator("nav [data-view=texts]")).toHaveAttribute("data-count", "1");
});
