import { cpSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { expect, inspect, press, test } from "./valley.js";

/** Ada's handset lies in a drawer while another takes her account over, and is then switched on again. */
async function mislay(valley) {
  await valley.cli("Ada", ["pay", "Bruno", "10", "--wait"]);
  const { name, folder } = await valley.handset("Ada");
  const drawer = `${folder}.drawer`;
  const restart = async (meanwhile) => {
    await valley.mischief({ do: "kill", node: name });
    meanwhile();
    await valley.mischief({ do: "start", node: name });
  };
  await restart(() => {
    renameSync(folder, drawer);
    cpSync(drawer, folder, { recursive: true, filter: (path) => !path.endsWith("node.redb") });
  });
  await expect.poll(() => valley.cli("Ada", ["account"]).catch(() => "")).toContain("-10.00 (checked");
  await restart(() => {
    rmSync(folder, { recursive: true });
    renameSync(drawer, folder);
  });
}

test("a bill is not withdrawn on a replaced handset until that can tell its customer", async ({ valley }) => {
  const toPay = async () => (await valley.api("Hugo", "/v1/bills")).body.to_pay;
  await valley.api("Ada", "/v1/bills", { id: 1, amount: 3000, customer: "Hugo" });
  await expect.poll(async () => (await valley.api("Ada", "/v1/texts")).body).toMatchObject([{ delivered: true }]);
  await mislay(valley);
  await expect.poll(async () => (await valley.api("Ada", "/v1/account")).body.stood_down).toBe(true);
  expect((await valley.api("Ada", "/v1/sales/1/cancel", {})).status).toBe(409);
  expect((await valley.api("Ada", "/v1/bills")).body.sent).toHaveLength(1);
  await valley.api("Ada", "/v1/account/take-back", {});
  await expect.poll(async () => (await valley.api("Ada", "/v1/sales/1/cancel", {})).status).toBe(200);
  await expect.poll(toPay).toEqual([]);
});

test("a handset that has been replaced says so, and one button takes the account back", async ({ valley }) => {
  await mislay(valley);
  const ada = await valley.open("Ada");
  await expect(ada.getByText("This handset has been replaced")).toBeVisible();
  await expect(ada.getByText("Balance, out of date")).toBeVisible();
  await inspect(ada, "replaced");
  const sheet = test.info().outputPath("wages.csv");
  writeFileSync(sheet, "name,amount\nBruno,500\n");
  await expect(valley.cli("Ada", ["pay-sheet", sheet, "--name", "Wages", "--accept"])).rejects.toThrow("Another handset has taken over");
  await press(ada, "Use this handset");
  await expect(ada.getByText("The witnesses confirmed it")).toBeVisible();
  await expect(ada.getByText("This handset has been replaced")).toBeHidden();
});
