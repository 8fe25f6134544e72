// @ts-check

import { readFileSync, rmSync, writeFileSync } from "node:fs";

import { expect, follow, press, problem, test } from "./valley.js";

test("a member hands in the steward's upgrade file, and no other, and reads what came of it", async ({ valley }, info) => {
  const [plain, signed] = [info.outputPath("harrow-handset.deb"), info.outputPath("upgrade")];
  writeFileSync(plain, "!<arch>\ndebian-binary and the rest");
  await expect(valley.cli("Ada", ["sign-release", plain, "--out", signed])).rejects.toThrow("no steward's key");
  await valley.cli("Sam", ["sign-release", plain, "--out", signed]);

  const ada = await valley.open("Ada", "more");
  await follow(ada, "Upgrade this handset");
  await ada.getByLabel("Upgrade file").setInputFiles(plain);
  await press(ada, "Install it");
  await expect(problem(ada)).toContainText("not an upgrade file");
  await ada.getByLabel("Upgrade file").setInputFiles(signed);
  await press(ada, "Install it");
  await expect(ada.getByText("waiting to be installed")).toBeVisible();

  // The installer's part.
  const { folder } = await valley.handset("Ada");
  expect(readFileSync(`${folder}/upgrade.deb`)).toEqual(readFileSync(plain));
  writeFileSync(`${folder}/upgrade-outcome`, "Version 9 was installed.");
  rmSync(`${folder}/upgrade.deb`);
  await expect(ada.getByText("Version 9 was installed.")).toBeVisible();
  await expect(ada.getByRole("main")).not.toContainText(/waiting to be|false|null/);
});

test("signing an upgrade takes the steward's PIN", async ({ valley }, info) => {
  const words = ["sign-release", info.outputPath("plain.deb"), "--out", info.outputPath("signed")];
  writeFileSync(words[1], "!<arch>\ndebian-binary");
  await valley.cli("Sam", ["pin"], { HARROW_NEW_PIN: "2468" });
  await expect(valley.cli("Sam", words, { HARROW_PIN: "1111" })).rejects.toThrow("not the PIN");
  await valley.cli("Sam", words, { HARROW_PIN: "2468" });
});
