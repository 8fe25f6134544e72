// Both ends of a bill agree on what is owed, whatever is refunded, deleted or restored.

import { expect, follow, inspect, press, test } from "./valley.js";

// A recovered handset takes some twenty minutes to have its answers.
test.use({ demoOptions: [["--quiet", "--speed", "30"], { scope: "test" }] });

const PIN = { HARROW_PIN: "1111" };
const read = async (valley, name, ...words) => JSON.parse(await valley.cli(name, [...words, "--json"], PIN));
const backupFile = () => test.info().outputPath("bills.harrow");
const backUp = (valley, name) => valley.cli(name, ["backup", backupFile()]);
const owedOf = (bills) => bills.map(({ owed }) => owed);
const texts = async (valley) => (await read(valley, "Ada", "inbox")).map(({ body }) => body.split(" (")[0]);
const agreeOn = (valley, owed) => expect.poll(async () =>
  [owedOf((await read(valley, "Ada", "bills")).to_pay), owedOf((await read(valley, "Bruno", "bills")).sent)]).toEqual([owed, owed]);

async function restore(valley, name) {
  await valley.mischief({ do: "lose", node: (await valley.handset(name)).name });
  await valley.cli(name, ["recover", "--backup", backupFile()], { HARROW_WORDS: await valley.words(name), HARROW_NEW_PIN: PIN.HARROW_PIN });
}

/** Bruno bills Ada 30.00. Returns a way to pay a part, which returns a way to refund that. */
async function bill(valley, id = 1) {
  const { number } = (await valley.api("Bruno", "/v1/bills", { id, amount: 3000, customer: "Ada", note: "Firewood" })).body;
  await expect.poll(async () => (await read(valley, "Ada", "bills")).to_pay.map(({ sale }) => sale)).toContain(number);
  return async (payer, sum) => {
    const { seq } = await read(valley, payer, "pay", "Bruno", sum, "--sale", number, "--wait");
    return () => expect.poll(() => read(valley, "Bruno", "refund", payer, seq)).toMatchObject({ state: "completed" });
  };
}

const delivered = (valley) => expect.poll(async () => (await valley.api("Bruno", "/v1/texts")).body.every((it) => it.delivered)).toBe(true);

test("a bill that was paid in parts is not owed again after their refunds", async ({ valley }) => {
  const pay = await bill(valley);
  for (const refund of [await pay("Ada", "10"), await pay("Ada", "20")]) await refund();
  await agreeOn(valley, []);
  expect(await texts(valley)).toEqual(["Bill: please pay 30.00 for Firewood"]);
});

test("a part that is refunded before the rest has come is owed again, whoever paid it", async ({ valley }) => {
  const pay = await bill(valley);
  for (const payer of ["Ada", "Hugo"]) {
    const refund = await pay(payer, "10");
    await agreeOn(valley, [2000]);
    await refund();
    await agreeOn(valley, [3000]);
  }
  await pay("Hugo", "15");
  await agreeOn(valley, [1500]);
  const chat = await valley.open("Ada", "chat?name=Bruno");
  await expect(chat.getByRole("link", { name: "Pay 15.00" })).toBeVisible();
  await inspect(chat, "bill-owed-again");
  await pay("Ada", "15");
  await agreeOn(valley, []);
  expect((await read(valley, "Ada", "inbox")).at(-1).body).toContain("Someone else has paid 15.00 of 30.00");
});

test("deleting a conversation neither ends a bill nor revives a withdrawn one", async ({ valley }) => {
  await bill(valley, 1);
  await bill(valley, 2);
  await valley.api("Bruno", "/v1/sales/1/cancel", {});
  await agreeOn(valley, [3000]);
  const numbers = (await read(valley, "Ada", "inbox")).map(({ number }) => number);
  for (const received of [numbers.slice(-1), numbers]) {
    await valley.api("Ada", "/v1/texts/move", { to: "deleted", received });
    expect((await read(valley, "Ada", "bills")).to_pay).toMatchObject([{ owed: 3000, note: "Firewood" }]);
  }
  const ada = await valley.open("Ada", "bills");
  await follow(ada, "Pay 30.00");
  await press(ada, "Pay 30.00");
  await agreeOn(valley, []);
});

test("a customer can take a bill off their list", async ({ valley }) => {
  await bill(valley);
  const ada = await valley.open("Ada", "bills");
  await ada.getByText("A bill that you do not owe").click();
  await inspect(ada, "bills-dismiss");
  await press(ada, "Take it off");
  await expect(ada.getByRole("list", { name: "To pay" }).getByRole("listitem")).toHaveCount(0);
  expect((await read(valley, "Ada", "bills")).to_pay).toEqual([]);
});

for (const name of ["Ada", "Bruno"]) {
  test(`a backup of ${name}'s from before a withdrawal and a refund brings back no old debt`, async ({ valley }) => {
    const [, payShort, payWhole] = [await bill(valley, 1), await bill(valley, 2), await bill(valley, 3)];
    await delivered(valley);
    await backUp(valley, name);
    await valley.api("Bruno", "/v1/sales/1/cancel", {});
    await (await payShort("Ada", "10"))();
    await payShort("Ada", "20");
    const refund = await payWhole("Ada", "10");
    await payWhole("Hugo", "20");
    await refund();
    await agreeOn(valley, [1000]);
    await delivered(valley);
    await restore(valley, name);
    await agreeOn(valley, [1000]);
  });
}

test("a refund has its sale's other part listed again", async ({ valley }) => {
  const pay = await bill(valley);
  const [refund] = [await pay("Ada", "5"), await pay("Hugo", "10")];
  const { next_tick } = (await valley.api("Bruno", "/v1/till")).body;
  await refund();
  expect((await valley.api("Bruno", `/v1/till?since_tick=${next_tick}`)).body)
    .toMatchObject({ count: 0, paid: [{ amount: 1000, owed: 2000 }, { amount: 500, owed: 2000 }] });
});
