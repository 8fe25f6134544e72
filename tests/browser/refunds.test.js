// Whoever may make a refund again is shown the first, and so is the customer.

import { spawn } from "node:child_process";
import { text } from "node:stream/consumers";
import { PROGRAM, call, expect, test } from "./valley.js";

/** Bruno has spent Hugo's 10.00 and all his credit, and no relay answers. So a refund waits for his terms. */
async function leaveShort(valley) {
  await valley.cli("Hugo", ["pay", "Bruno", "10", "--wait"]);
  const { room } = (await valley.api("Bruno", "/v1/account")).body;
  await valley.cli("Bruno", ["pay", "Ines", (room / 100).toFixed(2), "--wait"]);
  const relays = (await call(valley.link, "/v1/valley")).body.nodes.filter(({ relay }) => relay);
  for (const { name } of relays) await valley.mischief({ do: "kill", node: name });
}

test("a receipt lists a refund that still waits for its terms", async ({ valley }) => {
  await leaveShort(valley);
  const request = valley.api("Bruno", "/v1/refunds", { id: 7, payer: "Hugo", seq: 0, amount: 300 });
  // Each of these takes turns of the handset's, as the request does.
  for (let turn = 0; turn < 50; turn++) await valley.api("Bruno", "/v1/status");
  expect((await valley.api("Bruno", "/v1/receipt?payer=Hugo&seq=0")).body).toMatchObject({ refunds: [{ id: 7 }], refundable: 700 });
  expect((await request).body).toMatchObject({ id: 7, state: "pending", repeated: false });
});

test("a refund that is interrupted says how to repeat it", async ({ valley }) => {
  await leaveShort(valley);
  const { folder } = await valley.handset("Bruno");
  const command = spawn(PROGRAM, ["refund", "Hugo", "0", "--amount", "3", "--handset", folder]);
  const said = Promise.all([text(command.stdout), text(command.stderr)]);
  const refund = async () => (await valley.api("Bruno", "/v1/payments")).body.find(({ amount }) => amount === 300);
  let made;
  await expect.poll(async () => (made = await refund()), { intervals: [0] }).toBeDefined();
  command.kill();
  // Its answer may just have come, and names the id too.
  expect((await said).join("")).toContain(String(made.id));
});

test("a request keeps its button while a refunded part leaves some of it owed", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 1000, customer: "Hugo" })).body;
  await expect.poll(() => valley.cli("Hugo", ["inbox"])).toContain("Please pay");
  await valley.cli("Hugo", ["pay", "Bruno", "4", "--sale", number, "--wait"]);
  await expect.poll(() => valley.cli("Bruno", ["refund", "Hugo", "0"])).toContain("completed");
  await valley.cli("Hugo", ["pay", "Bruno", "6", "--sale", number, "--wait"]);
  expect((await valley.api("Bruno", "/v1/sales/1")).body).toMatchObject({ owed: 400 });
  const log = (await valley.open("Hugo", "chat?name=Bruno")).getByRole("log");
  await expect(log).toContainText("Your payments for this sale");
  // The till says by a text that the refunded part is owed again.
  await expect(log.getByRole("link")).toHaveText(["Pay 4.00"]);
});
