import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { enterWords, expect, follow, heading, inspect, preparePayment, press, problem, saved, tab, test } from "./valley.js";

test("a handset is lost in the middle of a payment, and a blank one ends it and pays again", async ({ valley }) => {
  await valley.cli("Bruno", ["pay", "Ada", "20", "--wait"]);
  const old = await valley.open("Ada");
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await preparePayment(old, "Edith", "7");
  await press(old, "Pay 7.00");
  await expect(old.getByText("Your witnesses are not answering")).toBeVisible();
  await valley.mischief({ do: "lose", node: (await valley.handset("Ada")).name });
  await valley.mischief({ do: "heal" });

  const [ada, words] = [await valley.open("Ada"), await valley.words("Ada")];
  await expect(heading(ada, "A new handset")).toBeVisible();
  await inspect(ada, "blank");
  await press(ada, "I lost my handset");
  const misspelt = words.replace(/ \w+/, " chedar");
  await enterWords(ada, misspelt, "2468");
  await expect(problem(ada)).toContainText("Word 2 is not one");
  await expect(ada.getByLabel("Recovery words")).toHaveValue(misspelt);
  await inspect(ada, "recovery-words");
  await enterWords(ada, words.toUpperCase(), "2468");
  await press(ada, "Go on without a backup");
  await ada.getByLabel("PIN", { exact: true }).fill("2468");
  await press(ada, "Unlock");
  await expect(heading(ada, "Your account is ready")).toBeVisible();
  await inspect(ada, "recovered");

  // The half-done payment may end either way, but both sides must see the same end.
  const isFinished = (await ada.locator(".figure").textContent()) === "13.00";
  await expect(ada.locator(".figure")).toHaveText(isFinished ? "13.00" : "20.00");
  await preparePayment(ada, "Edith", "1");
  await press(ada, "Pay 1.00");
  await expect(heading(ada, "Paid")).toBeVisible();
  await expect.poll(async () => (await valley.api("Edith", "/v1/balances")).body[0].amount).toBe(isFinished ? 800 : 100);
});

test("a household's old backup brings back its texts, and the witnesses the true balance", async ({ valley }) => {
  const cleo = (...words) => valley.cli("Cleo", [...words, "--member", "Cleo"]);
  await valley.cli("Ines", ["text", "Cleo", "The gate is open"]);
  await expect.poll(() => cleo("inbox")).toContain("The gate is open");
  const backup = test.info().outputPath("farm.harrow");
  await cleo("backup", backup);
  await cleo("pay", "Ines", "3", "--wait");
  const stranger = await saved(await valley.open("Ada", "more"), "Save a backup");
  await valley.mischief({ do: "lose", node: (await valley.handset("Cleo")).name });

  const told = await valley.cli("Dan", ["recover"], { HARROW_WORDS: await valley.words("Dan"), HARROW_NEW_PIN: "1111" });
  expect(told).toContain("now the same for Cleo");
  const farm = await valley.open("Cleo");
  await enterWords(farm, await valley.words("Ada"), "2222");
  await expect(problem(farm)).toContainText("another household");
  await enterWords(farm, await valley.words("Cleo"), "2222");
  await farm.getByLabel("Backup file").setInputFiles(stranger.path);
  await press(farm, "Restore it");
  await expect(problem(farm)).toContainText("another household's, or damaged");
  await inspect(farm, "recovery-backup");
  await farm.getByLabel("Backup file").setInputFiles(backup);
  await press(farm, "Restore it");
  await press(farm, "Cleo");
  await farm.getByLabel("PIN", { exact: true }).fill("2222");
  await press(farm, "Unlock");
  await expect(heading(farm, "Your account is ready")).toBeVisible();
  await expect(farm.locator(".figure")).toHaveText("−3.00");
  await follow(farm, "Go to home");
  await follow(farm, "Statement");
  await expect(farm.getByRole("listitem").filter({ hasText: "Ines" })).toContainText("−3.00");
  await expect(farm.getByText("no record of")).toBeHidden();
  await tab(farm, "Texts");
  await expect(farm.getByText("The gate is open")).toBeVisible();
});

test("a steward's backup brings back the desk, and the words alone do once the key is made from them", async ({ valley }) => {
  const words = await valley.words("Sam");
  const sam = (...command) => valley.cli("Sam", command, { HARROW_PIN: "2468", HARROW_WORDS: words });
  const limits = (limit) => expect.poll(() => sam("steward", "limit", "Ada", limit).then(() => sam("steward", "log"), () => sam("steward", "log")).catch(String))
    .toContain(`limit Ada, limit ${limit}.00: in force`);
  async function loseHandset(finish) {
    await valley.mischief({ do: "lose", node: (await valley.handset("Sam")).name });
    const page = await valley.open("Sam");
    await press(page, "I lost my handset");
    await enterWords(page, words, "2468");
    await finish(page);
    await expect(page.getByLabel("PIN", { exact: true })).toBeVisible();
    await page.close();
  }

  const backup = await saved(await valley.open("Sam", "more"), "Save a backup");
  await loseHandset((page) => page.getByLabel("Backup file").setInputFiles(backup.path).then(() => press(page, "Restore it")));
  await limits(701);

  await sam("steward", "hand-over", "Sam", JSON.parse(await sam("keys", "steward", "--json")).slip);
  await expect.poll(() => sam("steward", "log")).toContain("hand-over Sam: in force");
  await loseHandset((page) => press(page, "Go on without a backup"));
  // The blank handset had the founding's charter, and has to hear of the new key first.
  const enter = () => valley.cli("Sam", ["keys", "enter"], { HARROW_NEW_PIN: "2468", HARROW_WORDS: words });
  await expect.poll(() => enter().then(() => sam("steward", "log")).catch(String)).toContain("hand-over Sam");
  await limits(702);
});

/** Restarts Ada's handset, on this disk if one is given or on none if that is `null`. Returns the disk that it had. */
async function restart(valley, disk) {
  const { name, folder } = await valley.handset("Ada");
  const database = `${folder}/node.redb`;
  await valley.mischief({ do: "kill", node: name });
  const former = readFileSync(database);
  if (disk) writeFileSync(database, disk);
  if (disk === null) rmSync(database);
  await valley.mischief({ do: "start", node: name });
  await expect.poll(() => valley.api("Ada", "/v1/payments").then(({ status }) => status, () => null)).toBe(200);
  return former;
}

test("a command's id is paid once, on an old disk and on a blank one", async ({ valley }) => {
  const old = await restart(valley);
  const pay = (id) => valley.cli("Ada", ["pay", "Edith", "5", "--id", id, "--wait"]);
  await pay("1");
  for (const disk of [old, null]) {
    await restart(valley, disk);
    expect(await pay("1")).toContain("completed");
  }
  expect((await valley.api("Edith", "/v1/takings")).body).toHaveLength(1);
  await pay("2");
  expect((await valley.api("Edith", "/v1/takings")).body).toHaveLength(2);
});

test("a command with no id pays the usual sum unasked on a blank handset that has read the history", async ({ valley }) => {
  const { start } = (await valley.api("Ada", "/v1/status")).body;
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Edith", amount: 500, start });
  await expect.poll(() => valley.cli("Ada", ["payments"])).toContain("completed");
  await restart(valley, null);
  await expect.poll(() => valley.cli("Ada", ["account"])).toContain("Ada: -5.00");
  expect(await valley.cli("Ada", ["pay", "Edith", "5", "--wait"])).toContain("completed");
  expect((await valley.api("Edith", "/v1/takings")).body).toHaveLength(2);
});

test("a payment that an old disk has forgotten is shown as paid, and is not offered again unremarked", async ({ valley }) => {
  const { body: sale } = await valley.api("Bruno", "/v1/sales", { id: 1, amount: 4000, customer: "Ada" });
  await expect.poll(async () => (await valley.api("Ada", "/v1/inbox")).body).toHaveLength(1);
  const old = await restart(valley);
  await valley.cli("Ada", ["pay", "Bruno", "40", "--sale", `${sale.number}`, "--wait"]);
  await restart(valley, old);
  await expect.poll(() => valley.cli("Ada", ["statement"])).toContain("Bruno: completed");
  const chat = await valley.open("Ada", "chat?name=Bruno");
  await expect(chat.locator(".bubble")).toContainText("Paid");
  await expect(chat.getByRole("link", { name: "Pay 40.00" })).toBeHidden();
  const code = await valley.open("Ada", `pay?payee=Bruno&amount=40&sale=${sale.number}`);
  await expect(code.getByText("If you go on, you pay again")).toBeVisible();
});

test("a text whose answer is lost is written once, after a reload and on an old disk", async ({ valley }) => {
  const old = await restart(valley);
  const ada = await valley.open("Ada", "chat?name=Bruno");
  await ada.route("**/v1/texts", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await ada.getByRole("textbox").fill("Eggs?");
  const first = ada.waitForRequest("**/v1/texts");
  await press(ada, "Send");
  await expect(problem(ada)).toContainText("safe to try again");
  await ada.reload();
  await press(ada, "Send");
  await expect(ada.getByRole("textbox")).toHaveValue("");
  expect((await valley.api("Ada", "/v1/texts")).body).toHaveLength(1);
  await restart(valley, old);
  expect((await valley.api("Ada", "/v1/texts", (await first).postDataJSON())).status).toBe(409);
});

test("a lost handset comes back, and its member says which of its pending payments are still owed", async ({ valley }) => {
  const spare = await restart(valley);
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  const { start } = (await valley.api("Ada", "/v1/status")).body;
  for (const [id, payee] of [[1, "Edith"], [2, "Bruno"]]) await valley.api("Ada", "/v1/payments", { id, payee, amount: 700, start });
  // With no `start` it may be a repeat of the payment that the spare makes.
  await valley.api("Ada", "/v1/payments", { id: 3, payee: "Edith", amount: 700 });
  const lost = await restart(valley, spare);
  await valley.mischief({ do: "heal" });
  await valley.cli("Ada", ["pay", "Edith", "7", "--wait"]);
  await restart(valley, lost);

  const ada = await valley.open("Ada");
  await follow(ada, /7.00 to Bruno is held/);
  await expect(heading(ada, "Held: do you still want to pay?")).toBeVisible();
  await inspect(ada, "held");
  await press(ada, "It is still owed: pay it");
  await expect(heading(ada, "Paid")).toBeVisible();
  expect(await valley.cli("Ada", ["payments"])).toContain("confirm or release it");
  await valley.cli("Ada", ["release", "3"]);
  await expect.poll(async () => (await valley.api("Ada", "/v1/payments/3")).body.state).toBe("lapsed");
  await follow(ada, "Back to home");
  await follow(ada, /7.00 to Edith is held/);
  await press(ada, "Cancel it");
  await expect(heading(ada, "Cancelled, not paid")).toBeVisible();
  expect(await valley.cli("Ada", ["confirm", "1"])).toContain("released");
  for (const payee of ["Edith", "Bruno"]) expect((await valley.api(payee, "/v1/takings")).body).toHaveLength(1);
});
