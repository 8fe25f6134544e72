import { call, expect, pays, test } from "./valley.js";

const PIN = { HARROW_PIN: "1111" };
const read = async (valley, name, ...words) => JSON.parse(await valley.cli(name, [...words, "--json"], PIN));

async function replace(valley, name, ...options) {
  const HARROW_WORDS = await valley.words(name);
  await valley.mischief({ do: "lose", node: (await valley.handset(name)).name });
  await valley.cli(name, ["recover", ...options], { HARROW_WORDS, HARROW_NEW_PIN: PIN.HARROW_PIN });
}

test("a recovered statement has each taking's own time, and calls no payment pending that has moved", async ({ valley }) => {
  await valley.cli("Bruno", ["pay", "Ada", "20", "--wait"]);
  await valley.cli("Ada", ["pay", "Edith", "7", "--wait"]);
  const taken = (await read(valley, "Ada", "statement")).lines.find((it) => it.with === "Bruno");
  await valley.mischief({ do: "kill", node: (await valley.handset("Edith")).name });
  await replace(valley, "Ada");

  const line = async (name) => (await read(valley, "Ada", "statement")).lines.find((it) => it.with === name);
  await expect.poll(async () => Boolean(await line("Bruno") && await line("Edith"))).toBe(true);
  expect.soft(await line("Edith")).toMatchObject({ state: "unreceipted", moved: true });
  const { made_s, at_s } = await line("Bruno");
  expect(at_s).toBeGreaterThan(taken.at_s);
  expect(made_s ?? at_s).toBeLessThanOrEqual((await line("Edith")).at_s + 30);
  expect(made_s).toBeGreaterThan((await read(valley, "Bruno", "payments"))[0].keyed_s - 300);
});

test("the repeat of a refund that a lost disk paid is answered, though a held one would leave too little", async ({ valley }) => {
  await valley.cli("Bruno", ["pay", "Ada", "10", "--wait"]);
  const [[{ seq }], backup] = [await read(valley, "Ada", "takings"), test.info().outputPath("ada.harrow")];
  await valley.cli("Ada", ["backup", backup]);
  const refund = (id) => read(valley, "Ada", "refund", "Bruno", seq, "--amount", "6", "--id", id);
  await expect.poll(() => refund(1)).toMatchObject({ state: "completed" });

  const relays = (await call(valley.link, "/v1/valley")).body.nodes.filter(({ relay }) => relay);
  for (const { name } of relays) await valley.mischief({ do: "kill", node: name });
  await replace(valley, "Ada", "--backup", backup);
  await refund(2);
  for (const { name } of relays) await valley.mischief({ do: "start", node: name });
  await expect.poll(() => refund(2)).toMatchObject({ waiting: "confirmation" });
  expect(await refund(1)).toMatchObject({ amount: 600, repeated: true });
  expect((await read(valley, "Bruno", "takings")).map((it) => it.amount)).toEqual([600]);
});

test.describe("a refund's repeat beside a newer refund", () => {
  test.use({ demoOptions: [["--quiet", "--speed", "40"], { scope: "test" }] });

  async function backedUpTaking(valley) {
    await pays(valley, "Bruno", "Ada", "10");
    await expect.poll(() => read(valley, "Ada", "takings")).toHaveLength(1);
    const [[{ seq }], backup] = [await read(valley, "Ada", "takings"), test.info().outputPath("ada.harrow")];
    await valley.cli("Ada", ["backup", backup]);
    const refund = (id) =>
      read(valley, "Ada", "refund", "Bruno", seq, "--amount", "6", "--id", id).then(JSON.stringify, (failure) => failure.stdout + failure.stderr);
    return { refund, restore: () => replace(valley, "Ada", "--backup", backup) };
  }

  test("is not refused for its sum before the history is read", async ({ valley }) => {
    const { refund, restore } = await backedUpTaking(valley);
    await expect.poll(() => refund(1)).toContain('"completed"');
    const relays = (await call(valley.link, "/v1/valley")).body.nodes.filter(({ relay }) => relay);
    for (const { name } of relays) await valley.mischief({ do: "kill", node: name });
    await restore();
    expect(await refund(2)).toContain('"pending"');
    expect(await refund(1)).toContain("ask again later");
  });

  test("ends as its unpaid first try did", async ({ valley }) => {
    const { refund, restore } = await backedUpTaking(valley);
    const enact = async (change, ...options) => {
      await valley.cli("Sam", ["steward", "freeze", "Ada", ...options]);
      await expect.poll(() => valley.cli("Sam", ["steward", "log"])).toContain(`${change} Ada: in force`);
    };
    await enact("freeze");
    await expect.poll(() => refund(1)).toContain('"refused"');
    await enact("thaw", "--undo");
    await restore();
    await expect.poll(() => read(valley, "Ada", "balance")).toMatchObject([{ checked_s: expect.any(Number) }]);
    await expect.poll(() => refund(2)).toContain('"completed"');
    await expect.poll(() => refund(1)).not.toContain("ask again later");
    expect(await refund(1)).toContain('"refused"');
    expect((await read(valley, "Bruno", "takings")).map((it) => it.amount)).toEqual([600]);
  });
});
