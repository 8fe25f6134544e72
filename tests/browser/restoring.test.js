// A sound disk is never thrown away, a damaged one keeps what it can, and nothing in a backup is lost.

import { readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { call, choosePin, enterWords, expect, follow, harrow, heading, inspect, press, tab, test } from "./valley.js";

const PIN = { HARROW_PIN: "2468", HARROW_NEW_PIN: "2468" };
const file = (name) => test.info().outputPath(name);
const steward = (valley, ...words) => valley.cli("Sam", ["steward", ...words]);
const as = (valley, member) => (...words) => valley.cli(member, [...words, "--member", member], PIN);
const setAside = async (valley, member) => readdirSync((await valley.handset(member)).folder).filter((name) => name.startsWith("node.redb."));
const lose = async (valley, member) => valley.mischief({ do: "lose", node: (await valley.handset(member)).name });
const recover = async (valley, member, ...options) =>
  valley.cli(member, ["recover", ...options], { ...PIN, HARROW_WORDS: await valley.words(member) });

/** Turns a member's handset off, changes its folder, and turns it on again. */
async function whileOff(valley, member, change) {
  const { name, folder } = await valley.handset(member);
  await valley.mischief({ do: "kill", node: name });
  change(folder);
  await valley.mischief({ do: "start", node: name });
  await expect.poll(() => valley.api(member, "/v1/household").then(({ status }) => status, () => 0)).toBe(200);
}

/** Alters each copy of these words in a database. Only one is live. */
const spoil = (words, alter) => (folder) => {
  const bytes = readFileSync(`${folder}/node.redb`);
  for (let at = 0; (at = bytes.indexOf(words, at)) >= 0; ) alter(bytes, at++);
  writeFileSync(`${folder}/node.redb`, bytes);
};

async function receive(valley, member, body) {
  await valley.cli("Ines", ["text", member, body]);
  await expect.poll(() => as(valley, member)("inbox")).toContain(body);
}

/** The farm's four vacancies are filled first, so that the newcomer's number is one that the founding charter lacks. */
async function admitBeyondTheFoundingCharter(valley, newcomer) {
  await steward(valley, "room", "farm", "1");
  for (const name of ["Al", "Bea", "Cy", "Di", newcomer]) {
    const { slip } = JSON.parse(await harrow(["keys", "apply", "--json"]));
    await steward(valley, "admit", name, slip, "--home", "farm", "--limit", "0");
  }
}

async function unlock(page) {
  await page.getByLabel("PIN", { exact: true }).fill("2468");
  await press(page, "Unlock");
}

test("a backup brings back its texts and payments on a blank handset with the founding charter", async ({ valley }) => {
  const ada = as(valley, "Ada");
  await admitBeyondTheFoundingCharter(valley, "Jo");
  await steward(valley, "charter", file("charter.bin"));
  await lose(valley, "Ada");
  await recover(valley, "Ada", "--charter", file("charter.bin"));
  await ada("text", "Ada", "The safe's code is 4711");
  await ada("text", "Jo", "Welcome to the valley");
  await ada("pay", "Jo", "1");
  await expect.poll(() => ada("inbox")).toContain("4711");
  await ada("backup", file("ada.harrow"));

  await lose(valley, "Ada");
  await recover(valley, "Ada", "--backup", file("ada.harrow"));
  expect(await setAside(valley, "Ada")).toEqual([]);
  expect(await ada("inbox")).toContain("The safe's code is 4711");
  expect(await ada("payments")).toContain("1.00 from Ada to Jo");
});

test("a backup opens after a housemate has left, and the texts stay when he is brought back", async ({ valley }) => {
  const [cleo, dansWords] = [as(valley, "Cleo"), await valley.words("Dan")];
  const hasDan = async (member) => (await as(valley, member)("directory")).includes("Dan");
  await as(valley, "Dan")("text", "Cleo", "Goodbye");
  await cleo("sell", "3", "--note", "eggs");
  await cleo("backup", file("farm.harrow"));
  await steward(valley, "leave", "Dan");
  await expect.poll(() => hasDan("Sam")).toBe(false);
  await steward(valley, "charter", file("charter.bin"));

  await lose(valley, "Cleo");
  const told = await valley.cli("Cleo", ["recover", "--charter", file("charter.bin")], { ...PIN, HARROW_WORDS: dansWords });
  expect(told).toContain("serve only to open a backup");
  await recover(valley, "Cleo", "--backup", file("farm.harrow"));
  expect(await cleo("till")).toContain("eggs");
  await receive(valley, "Cleo", "The gate is open");

  await steward(valley, "leave", "Dan", "--undo");
  await expect.poll(() => cleo("refresh").then(() => hasDan("Cleo"))).toBe(true);
  await whileOff(valley, "Cleo", () => {});
  expect(await setAside(valley, "Cleo")).toEqual([]);
  expect(await cleo("inbox")).toMatch(/Goodbye[^]*The gate is open/);
});

test("a member recovers alone with their own texts, and a housemate adds theirs later", async ({ valley }) => {
  const [cleo, dan] = [as(valley, "Cleo"), as(valley, "Dan")];
  await receive(valley, "Cleo", "For Cleo");
  await receive(valley, "Dan", "For Dan");
  await dan("backup", file("farm.harrow"));
  await lose(valley, "Dan");
  await recover(valley, "Dan", "--alone", "--backup", file("farm.harrow"));
  expect(await dan("inbox")).toContain("For Dan");
  expect(await dan("account")).toContain("was left out");
  expect(await dan("pay", "Ines", "2", "--wait")).toContain("completed");

  await valley.cli("Ines", ["text", "Cleo", "While you were away"]);
  await recover(valley, "Cleo", "--backup", file("farm.harrow"));
  await expect.poll(() => cleo("inbox")).toMatch(/For Cleo[^]*While you were away/);
  expect(await dan("inbox")).toBe("Ines to Dan: For Dan\n");
  expect(await dan("payments")).toContain("2.00 from Dan to Ines: completed");
});

test("on the pages too, one member's words are enough, and a housemate's can follow", async ({ valley }) => {
  await lose(valley, "Cleo");
  const farm = await valley.open("Cleo");
  await press(farm, "I lost my handset");
  await enterWords(farm, await valley.words("Cleo"), "2468");
  await press(farm, "Go on without them");
  await press(farm, "Go on without a backup");
  await unlock(farm);
  await expect(heading(farm, "Your account is ready")).toBeVisible();
  await tab(farm, "More");
  await follow(farm, "Enter recovery words");
  await farm.getByLabel("Recovery words").fill(await valley.words("Dan"));
  await choosePin(farm, "2468", "Start");
  await expect(farm.getByRole("button", { name: "Dan", exact: true })).toBeVisible();
  expect(await as(valley, "Dan")("pay", "Ines", "1", "--wait")).toContain("completed");
});

test("an old backup adds to a newer database, and replaces nothing", async ({ valley }) => {
  const ada = as(valley, "Ada");
  await receive(valley, "Ada", "older");
  await ada("backup", file("ada.harrow"));
  await receive(valley, "Ada", "newer than the backup");
  await ada("pay", "Ines", "1", "--wait");
  await whileOff(valley, "Ada", (folder) => rmSync(`${folder}/keys.toml`));
  await recover(valley, "Ada", "--backup", file("ada.harrow"));
  expect(await ada("inbox")).toBe("Ines to Ada: older\nInes to Ada: newer than the backup\n");
  expect(await ada("payments")).toContain("completed");
  expect(await setAside(valley, "Ada")).toEqual([]);
});

test("a late backup keeps a payment that was made while the handset was lost", async ({ valley }) => {
  const [ada, ines] = [as(valley, "Ada"), as(valley, "Ines")];
  await ada("pay", "Ines", "1", "--wait");
  await ada("backup", file("ada.harrow"));
  await lose(valley, "Ada");
  await ines("pay", "Ada", "3");
  await expect.poll(() => ines("payments")).toContain("waiting for the payee's receipt");
  await recover(valley, "Ada");
  await expect.poll(() => ines("payments")).toContain("completed");
  await recover(valley, "Ada", "--backup", file("ada.harrow"));
  expect(await ada("payments")).toContain("1.00 from Ada to Ines: completed");
  expect(await ada("takings")).toContain("3.00 from Ines");
});

test("a text that came both to a blank handset and with a late backup leaves the feed when it is deleted", async ({ valley }) => {
  const [ada, { name }] = [as(valley, "Ada"), await valley.handset("Ada")];
  await receive(valley, "Ada", "only in the backup");
  await valley.mischief({ do: "kill", node: name });
  await valley.cli("Ines", ["text", "Ada", "a secret"]);
  await valley.cli("Ines", ["backup", file("ines.harrow")]);
  await valley.mischief({ do: "start", node: name });
  await expect.poll(() => ada("inbox").catch(String)).toContain("a secret");
  await ada("backup", file("ada.harrow"));
  await lose(valley, "Ada");
  await recover(valley, "Ada");
  await lose(valley, "Ines");
  await recover(valley, "Ines", "--backup", file("ines.harrow"));
  await expect.poll(() => ada("inbox")).toContain("a secret");
  await recover(valley, "Ada", "--backup", file("ada.harrow"));
  const { session } = (await valley.api("Ada", "/v1/unlock", { member: "Ada", pin: "2468" })).body;
  const feed = async () => (await valley.api("Ada", "/v1/feed", undefined, { "Harrow-Session": session })).body.notices;
  const stored = async () => (await feed()).filter(({ saw }) => saw === "stored").map(({ body }) => body);
  const before = await stored();
  // The first text comes again too, if Ines had no ack for it when she made her backup.
  expect([["a secret"], ["only in the backup", "a secret"]]).toContainEqual(before);

  await ada("delete-texts", "Ines");
  expect(await ada("inbox")).not.toContain("a secret");
  expect(await stored()).toEqual(before.map(() => ""));
});

test("a damaged handset keeps what can be read, says so until it is dismissed, and takes a backup", async ({ valley }) => {
  const ada = as(valley, "Ada");
  await ada("pay", "Ines", "1", "--wait");
  await receive(valley, "Ada", "an old note about eggs");
  // They fill several pages of the database.
  for (let number = 0; number < 12; number++) await ada("text", "Ada", `text ${number}${" and so on".repeat(90)}`);
  await expect.poll(() => ada("inbox")).toContain("text 11");
  await ada("backup", file("ada.harrow"));
  const inbox = await ada("inbox");

  await whileOff(valley, "Ada", spoil("an old note", (bytes, at) => (bytes[at] ^= 1)));
  expect(await ada("inbox")).toBe(inbox);
  await whileOff(valley, "Ada", () => {});
  const page = await valley.open("Ada");
  await expect(page.getByText("has mended it with nothing lost")).toBeVisible();
  await press(page, "I have read this");
  await expect(page.getByText("found damage")).toBeHidden();

  await whileOff(valley, "Ada", spoil("an old note", (bytes, at) => bytes.fill(0, at, at + 8)));
  expect(await ada("inbox")).toContain("text 11");
  expect(await ada("inbox")).not.toContain("about eggs");
  await receive(valley, "Ada", "since the damage");
  const again = await valley.open("Ada");
  await expect(again.getByText("may be lost")).toBeVisible();
  await inspect(again, "damaged");
  await follow(again, "Restore a backup");
  await again.getByLabel("Backup file").setInputFiles(file("ada.harrow"));
  await press(again, "Restore it");
  await expect.poll(() => ada("inbox").catch(String)).toBe(`${inbox}Ines to Ada: since the damage\n`);
  expect(await ada("payments")).toContain("1.00 from Ada to Ines: completed");
  expect(await ada("account")).not.toContain("found damage");
  expect(await ada("pay", "Ines", "2", "--wait")).toContain("completed");
});

test("a handset that has lost a page of amendments fetches them again, and keeps what names those members", async ({ valley }) => {
  const ada = as(valley, "Ada");
  await admitBeyondTheFoundingCharter(valley, "Quentin");
  await expect.poll(() => ada("refresh").then(() => ada("directory"))).toContain("Quentin");
  await ada("text", "Quentin", "Welcome to the valley");
  // They fill several pages, which part the first texts from the amendments.
  for (let number = 0; number < 12; number++) await ada("text", "Ada", `text ${number}${" and so on".repeat(90)}`);
  await expect.poll(() => ada("inbox")).toContain("text 11");

  await whileOff(valley, "Ada", spoil("Quentin", (bytes, at) => bytes.fill(0, at, at + 7)));
  expect(await setAside(valley, "Ada")).toHaveLength(1);
  await expect.poll(() => ada("sent").catch(String)).toContain("Welcome to the valley");
});

async function loseAndMove(valley, member) {
  const env = { HARROW_WORDS: await valley.words(member) };
  await lose(valley, member);
  await steward(valley, "charter", file("charter.bin"));
  const { slip } = JSON.parse(await harrow(["keys", "--json", "move", "--charter", file("charter.bin")], env));
  await steward(valley, "move", slip);
  await expect.poll(async () => (await valley.api("Sam", "/v1/steward")).body.amendments.at(-1).in_force).toBe(true);
}

test("a moved account that is recovered under an older charter is told so, and its old backup opens", async ({ valley }) => {
  const ada = as(valley, "Ada");
  await receive(valley, "Ada", "under the old key");
  await ada("backup", file("ada.harrow"));
  await loseAndMove(valley, "Ada");

  await recover(valley, "Ada");
  await expect.poll(() => ada("account")).toContain("has been moved to a new key");
  await recover(valley, "Ada");
  expect(await ada("account")).not.toContain("has been moved");
  expect(await ada("pay", "Ines", "1", "--wait")).toContain("completed");
  await recover(valley, "Ada", "--backup", file("ada.harrow"));
  expect(await ada("inbox")).toContain("under the old key");

  await steward(valley, "charter", file("charter.bin"));
  await lose(valley, "Ada");
  await recover(valley, "Ada", "--charter", file("charter.bin"), "--backup", file("ada.harrow"));
  expect(await ada("inbox")).toContain("under the old key");
});

test("a sale that is repeated after a restore does not ask its customer again, and is paid", async ({ valley }) => {
  await valley.cli("Ada", ["backup", file("ada.harrow")]);
  const sell = async () => JSON.parse(await as(valley, "Ada")("sell", "7", "--id", "4242", "--customer", "Hugo", "--json"));
  const { number } = await sell();
  const requests = async () => (await valley.cli("Hugo", ["inbox"])).match(/Please pay|Thank you/g);
  await expect.poll(requests).toEqual(["Please pay"]);
  await valley.cli("Hugo", ["pay", "Ada", "7", "--sale", number, "--wait"]);

  await lose(valley, "Ada");
  await recover(valley, "Ada", "--backup", file("ada.harrow"));
  await expect.poll(() => as(valley, "Ada")("statement")).toContain("Hugo");
  expect.soft(await sell()).toMatchObject({ number, state: "paid" });
  await as(valley, "Ada")("text", "Hugo", "Thank you");
  await expect.poll(requests).toContain("Thank you");
  expect(await requests()).toEqual(["Please pay", "Thank you"]);
});

test("a sale that is repeated after a move to a new key has its first number", async ({ valley }) => {
  const sell = async () => JSON.parse(await as(valley, "Ada")("sell", "7", "--id", "4242", "--customer", "Hugo", "--json"));
  const { number } = await sell();
  await loseAndMove(valley, "Ada");
  await steward(valley, "charter", file("charter.bin"));
  await recover(valley, "Ada", "--charter", file("charter.bin"));
  await whileOff(valley, "Ada", () => {});
  expect(await sell()).toMatchObject({ number });
});

const sellTo = async (valley, customer, id) => JSON.parse(await as(valley, "Ada")("sell", "7", "--id", id, "--customer", customer, "--json"));

test("a repeat asks its customer once, and is not called unpaid when they pay the number that an earlier release gave it", async ({ valley }) => {
  await sellTo(valley, "Hugo", 4242);
  const requests = async () => (await valley.cli("Hugo", ["inbox"])).match(/Please pay|Thank you/g);
  await expect.poll(requests).toEqual(["Please pay"]);
  await lose(valley, "Ada");
  await recover(valley, "Ada");
  await sellTo(valley, "Hugo", 4242);
  await as(valley, "Ada")("text", "Hugo", "Thank you");
  await expect.poll(requests).toContain("Thank you");
  expect(await requests()).toEqual(["Please pay", "Thank you"]);
  await expect.poll(() => sellTo(valley, "Hugo", 4242)).toMatchObject({ may_be_paid: false });
  await valley.cli("Hugo", ["pay", "Ada", "7", "--sale", "40000", "--wait"]);
  expect(await sellTo(valley, "Hugo", 4242)).toMatchObject({ state: "waiting", may_be_paid: true });
});

for (const isAnswered of [true, false]) {
  test(`a cancelled sale that is repeated on a blank handset is cancelled ${isAnswered ? "once" : "before"} its customer answers`, async ({ valley }) => {
    const sell = async (id = 4242) => (await sellTo(valley, "Hugo", id)).state;
    const texts = async () => (await valley.cli("Hugo", ["inbox"])).match(/Please pay|Cancelled|Thank you/g) ?? [];
    await sell(1);
    await sell();
    await valley.api("Ada", "/v1/sales/4242/cancel", {});
    await expect.poll(texts).toContain("Cancelled");
    await lose(valley, "Ada");
    await recover(valley, "Ada");
    if (isAnswered) {
      await sell(1);
      await expect.poll(() => sell()).toBe("cancelled");
      await as(valley, "Ada")("cancel-sale", "4242");
      await as(valley, "Ada")("text", "Hugo", "Thank you");
      await expect.poll(texts).toEqual(["Please pay", "Please pay", "Cancelled", "Thank you"]);
      expect(await sell(1)).toBe("waiting");
    } else {
      await valley.mischief({ do: "kill", node: (await valley.handset("Hugo")).name });
      const state = await sell();
      expect(["waiting", "cancelled"]).toContain(state);
      test.fail();
      expect(state).toBe("cancelled");
    }
  });
}

test("a refused refund of the rest shows no sum on a recovered till", async ({ valley }) => {
  const bruno = as(valley, "Bruno");
  const refund = async (...options) => JSON.parse(await bruno("refund", "Hugo", "0", "--json", ...options));
  await valley.cli("Hugo", ["pay", "Bruno", "10", "--wait"]);
  await expect.poll(() => refund("--id", "76", "--amount", "3")).toMatchObject({ state: "completed" });
  const { room } = JSON.parse(await bruno("account", "--json"));
  await bruno("pay", "Ines", ((room - 200) / 100).toFixed(2), "--wait");
  await expect.poll(() => refund("--id", "77")).toMatchObject({ state: "refused", amount: 700 });
  await lose(valley, "Bruno");
  await recover(valley, "Bruno");
  await bruno("pay", "Edith", "1", "--wait");
  await expect.poll(() => bruno("takings")).toContain("Hugo");
  await expect.poll(async () => (await refund("--id", "77")).state).toBe("refused");
  expect(await refund("--id", "77")).toMatchObject({ amount: null });
  expect(await bruno("payments")).toContain("payment 77: a refund from Bruno to Hugo: refused");
});

test("a refund that is repeated before a recovered till has its taking again is not told that there was none", async ({ valley }) => {
  await valley.cli("Hugo", ["pay", "Bruno", "7", "--wait"]);
  const refund = () => as(valley, "Bruno")("refund", "Hugo", "0", "--id", "77");
  await refund();
  await expect.poll(() => valley.cli("Hugo", ["takings"])).toContain("Bruno");
  const { nodes } = (await call(valley.link, "/v1/valley")).body;
  const own = (await valley.handset("Bruno")).name;
  for (const { name } of nodes) if (name !== own) await valley.mischief({ do: "kill", node: name });
  await lose(valley, "Bruno");
  await recover(valley, "Bruno");
  await expect(refund()).rejects.toThrow("cannot tell");
});
