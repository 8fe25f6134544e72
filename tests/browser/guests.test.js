// Handing a spare handset back loses nothing of the guest's, and leaves nothing of theirs.

import { readdirSync, writeFileSync } from "node:fs";
import { choosePin, expect, follow, harrow, heading, inspect, press, problem, tab, test } from "./valley.js";

const PIN = { HARROW_PIN: "2468", HARROW_NEW_PIN: "2468" };
const guest = (valley, ...words) => valley.cli("Greta", words, PIN);

/** Greta's handset is the spare. */
async function borrow(valley, member) {
  const { name, folder } = await valley.handset("Greta");
  await valley.mischief({ do: "lose", node: name });
  await valley.cli("Greta", ["borrow"], { ...PIN, HARROW_WORDS: await valley.words(member) });
  return folder;
}

async function openSpare(valley) {
  const page = await valley.open("Greta");
  await page.getByLabel("PIN", { exact: true }).fill(PIN.HARROW_PIN);
  await press(page, "Unlock");
  return page;
}

const handsBack = (valley) => guest(valley, "hand-back").then(() => true, (failure) => !/pending|your note/.test(failure.stderr) && Promise.reject(failure));

test("a guest's notes reach their payees before the spare is erased", async ({ valley }) => {
  await borrow(valley, "Hugo");
  const payees = ["Bruno", "Edith"];
  for (const payee of payees) await guest(valley, "pay", payee, "5", "--note", `Invoice of ${payee}`);
  await expect.poll(() => handsBack(valley), { intervals: [50] }).toBe(true);
  for (const payee of payees) expect(await valley.cli(payee, ["statement"])).toContain(`Invoice of ${payee}`);
});

test("a guest whose payee has gone can hand the spare back without the note", async ({ valley }) => {
  await borrow(valley, "Hugo");
  const spare = await openSpare(valley);
  const [bruno, edith] = [(await valley.handset("Bruno")).name, (await valley.handset("Edith")).name];
  // A note waits five minutes while another payment has no receipt.
  await valley.mischief({ do: "kill", node: edith });
  await guest(valley, "pay", "Edith", "5");
  await guest(valley, "pay", "Bruno", "5", "--note", "Invoice", "--wait");
  await valley.mischief({ do: "kill", node: bruno });
  await valley.mischief({ do: "start", node: edith });
  await expect.poll(() => guest(valley, "payments")).not.toContain("pending");
  await press(spare, "Erase my key, and hand it back");
  await expect(problem(spare)).toContainText("Your note has yet to reach");
  await inspect(spare, "guest-note-owed");
  await press(spare, "Hand it back without the note");
  await expect(heading(spare, "A new handset")).toBeVisible();
});

test("a guest restores no backup, and what came to the folder with them goes with them", async ({ valley }) => {
  const backup = test.info().outputPath("sam.harrow");
  await valley.cli("Sam", ["backup", backup]);
  const folder = await borrow(valley, "Sam");
  const restored = valley.cli("Greta", ["recover", "--backup", backup], { ...PIN, HARROW_WORDS: await valley.words("Sam") });
  await expect.soft(restored).rejects.toThrow("a guest can only pay");
  const left = ["steward.key", "node.redb.damaged-1", "keys.toml.new"];
  left.forEach((name) => writeFileSync(`${folder}/${name}`, ""));
  await guest(valley, "hand-back");
  await expect.poll(() => valley.api("Greta", "/v1/household").then(({ body }) => body.blank, () => false)).toBe(true);
  expect(readdirSync(folder).filter((name) => left.includes(name))).toEqual([]);
});

test.describe("a guest whom the spare's charter gives a retired key", () => {
  test.use({ demoOptions: [["--quiet", "--speed", "100"], { scope: "test" }] });

  async function payUnderRetiredKey(valley) {
    const charter = test.info().outputPath("charter.bin");
    await valley.cli("Sam", ["steward", "charter", charter]);
    const { slip } = JSON.parse(await harrow(["keys", "move", "--charter", charter, "--json"], { HARROW_WORDS: await valley.words("Hugo") }));
    await valley.cli("Sam", ["steward", "move", slip]);
    await expect.poll(async () => (await valley.api("Sam", "/v1/steward")).body.amendments.at(-1).in_force).toBe(true);
    await valley.mischief({ do: "cut", villages: ["Harrow"] });
    await borrow(valley, "Hugo");
    await guest(valley, "pay", "Bruno", "5");
    await valley.mischief({ do: "heal" });
    await expect.poll(() => guest(valley, "account")).toContain("moved to a new key");
  }

  test("can hand it back", async ({ valley }) => {
    await payUnderRetiredKey(valley);
    expect(await guest(valley, "hand-back")).toContain("erasing your key");
  });

  test("is told so, and pays once they have entered their words again", async ({ valley }) => {
    await payUnderRetiredKey(valley);
    const spare = await openSpare(valley);
    await expect(spare.getByText("Enter its recovery words again, under More")).toBeVisible();
    await inspect(spare, "guest-retired-key");
    await tab(spare, "More");
    await follow(spare, "Enter recovery words");
    await spare.getByLabel("Recovery words").fill(await valley.words("Hugo"));
    await choosePin(spare, PIN.HARROW_PIN, "Start");
    await expect.poll(() => guest(valley, "payments")).toContain("completed");
  });
});
