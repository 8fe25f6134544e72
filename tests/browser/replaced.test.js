import { cpSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { expect, inspect, press, test } from "./valley.js";

test("a handset that has been replaced says so, and one button takes the account back", async ({ valley }) => {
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
