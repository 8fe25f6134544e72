import { createServer } from "node:http";
import { expect, follow, heading, inspect, preparePayment, press, problem, tab, test } from "./valley.js";

async function choosePin(page, pin) {
  await page.getByLabel("New PIN", { exact: true }).fill(pin);
  await page.getByLabel("New PIN again").fill(pin);
  await press(page, "Set PIN");
}

test("a locked handset receives and finishes, and one of a household cannot read or spend for another", async ({ valley }) => {
  const farm = await valley.open("Cleo");
  await expect(heading(farm, "Who is it?")).toBeVisible();
  await inspect(farm, "who");
  await press(farm, "Cleo");
  expect((await valley.api("Dan", "/v1/pin", { member: "Cleo", new_pin: "0000" })).status).toBe(403);
  await farm.getByLabel("Your recovery words").fill(await valley.words("Cleo"));
  await choosePin(farm, "12");
  await expect(problem(farm)).toContainText("4 to 12 digits");
  await inspect(farm, "choose-pin");
  await choosePin(farm, "2468");
  await valley.mischief({ do: "cut", villages: ["Fell End"] });
  await preparePayment(farm, "Bruno", "6", "a present for Dan");
  await press(farm, "Pay 6.00");
  await expect(heading(farm, "Pending, not paid yet")).toBeVisible();
  const id = new URLSearchParams(farm.url().split("?")[1]).get("id");
  await press(farm, "Lock");
  await expect(heading(farm, "Who is it?")).toBeVisible();

  await valley.mischief({ do: "heal" });
  await valley.cli("Ada", ["text", "Cleo", "Do not tell Dan"]);
  expect(await valley.cli("Ada", ["pay", "Cleo", "1", "--wait"])).toContain("completed");
  await expect.poll(() => valley.cli("Ada", ["sent"])).toContain("delivered");
  await expect.poll(() => valley.cli("Bruno", ["takings"])).toContain("6.00 from Cleo");

  const { session } = (await valley.api("Dan", "/v1/unlock", { member: "Dan" })).body;
  for (const headers of [{}, { "Harrow-Session": session }]) {
    const dan = (path, body) => valley.api("Dan", path, body, headers);
    for (const list of ["inbox", "texts", "payments", "takings"]) expect((await dan(`/v1/${list}`)).body).toEqual([]);
    expect((await dan("/v1/feed")).body.notices).toEqual([]);
    expect((await dan("/v1/balances")).body).toMatchObject([{ member: "Dan" }]);
    for (const [status, path, body] of [
      [423, "/v1/account?member=Cleo"],
      [423, "/v1/statement.csv?member=Cleo"],
      [423, "/v1/till?member=Cleo"],
      [423, "/v1/payments", { id: 1, payer: "Cleo", payee: "Dan", amount: 100 }],
      [423, "/v1/texts", { id: 2, sender: "Cleo", recipient: "Ada", body: "Hello" }],
      [423, "/v1/sales", { id: 3, seller: "Cleo", customer: "Ada", amount: 100 }],
      [404, `/v1/payments/${id}/release`, {}],
      [404, "/v1/receipt?payer=Ada&seq=0"],
      [404, "/v1/refunds", { payer: "Ada", seq: 0 }],
      [403, "/v1/pin", { member: "Cleo", new_pin: "0000" }],
      [403, "/v1/pin", { member: "Cleo", new_pin: "0000", words: await valley.words("Dan") }],
    ]) {
      expect((await dan(path, body)).status, path).toBe(status);
    }
  }
  expect(await valley.cli("Cleo", ["inbox", "--member", "Cleo"], { HARROW_PIN: "2468" })).toContain("Do not tell Dan");

  await press(farm, "Cleo");
  await farm.getByLabel("PIN").fill("1357");
  await press(farm, "Unlock");
  await expect(problem(farm)).toHaveText("That is not the PIN: try again.");
  await inspect(farm, "unlock");
  await press(farm, "I forgot my PIN");
  await farm.getByLabel("Your recovery words").fill(await valley.words("Cleo"));
  await choosePin(farm, "9753");
  await expect(farm.getByRole("region", { name: "Balance" })).toContainText("−5.00");
  await inspect(farm, "home");
  await tab(farm, "More");
  await expect(heading(farm, "Backup")).toBeVisible();
  await inspect(farm, "more");
  await follow(farm, "I lost my handset");
  await expect(heading(farm, "I lost my handset")).toBeVisible();
  await inspect(farm, "lost");
});

test("another web site cannot use the API even with the token, nor a browser without it", async ({ valley, page }) => {
  const { origin, hash } = new URL((await valley.handset("Ada")).link);
  const site = createServer((_, answer) => answer.end("Another site")).listen(0, "127.0.0.1");
  await new Promise((resolve) => site.on("listening", resolve));
  await page.goto(`http://127.0.0.1:${site.address().port}`);
  await page.evaluate(async ([url, token]) => {
    const body = JSON.stringify({ id: 1, payee: "Bruno", amount: 100 });
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    await Promise.allSettled(["cors", "no-cors"].map((mode) => fetch(url, { method: "POST", mode, headers, body })));
  }, [`${origin}/v1/payments`, hash.slice("#token=".length)]);
  site.close();
  expect((await valley.api("Ada", "/v1/payments")).body).toEqual([]);

  await page.goto(origin);
  await expect(problem(page)).toContainText("harrow open");
});
