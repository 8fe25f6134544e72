// @ts-check

import { readFileSync, rmSync, writeFileSync } from "node:fs";

import { call, expect, follow, press, problem, test } from "./valley.js";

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
  expect(readFileSync(`${folder}/upgrade.deb`, "latin1").split("_countersigned")[0]).toEqual(readFileSync(plain, "latin1"));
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

/** Has Sam sign a package, and gives the file. */
async function release(valley, info) {
  const [plain, signed] = [info.outputPath("plain.deb"), info.outputPath("signed")];
  writeFileSync(plain, "!<arch>\ndebian-binary");
  await valley.cli("Sam", ["sign-release", plain, "--out", signed]);
  return signed;
}

test("a handset that hears no relay asks its member who the steward is", async ({ valley }, info) => {
  const signed = await release(valley, info);
  const { nodes } = (await call(valley.link, "/v1/valley")).body;
  const relays = nodes.filter(({ folder }) => readFileSync(`${folder}/settings.toml`, "utf8").includes("[relay]"));
  for (const { name } of relays) await valley.mischief({ do: "kill", node: name });
  const ada = await valley.open("Ada", "upgrade");
  await ada.getByLabel("Upgrade file").setInputFiles(signed);
  await press(ada, "Install it");
  await expect(problem(ada)).toContainText("have not confirmed who the steward is");
  await ada.getByLabel("The steward who gave you this file").fill("Sam");
  await press(ada, "Install it");
  await expect(ada.getByText("waiting to be installed")).toBeVisible();
});

test("a handset that was off at a handover takes no file from the former steward", async ({ valley }, info) => {
  const [body, { name: node }] = [readFileSync(await release(valley, info)), await valley.handset("Ada")];
  await valley.mischief({ do: "kill", node });
  await valley.cli("Sam", ["steward", "hand-over", "Bruno", JSON.parse(await valley.cli("Bruno", ["keys", "steward", "--json"])).slip]);
  await expect.poll(async () => (await valley.api("Bruno", "/v1/steward")).body.amendments?.every((it) => it.in_force)).toBe(true);
  await valley.mischief({ do: "start", node });
  async function status() {
    const { origin, hash } = new URL((await valley.handset("Ada")).link);
    const headers = { Authorization: `Bearer ${hash.slice("#token=".length)}` };
    return (await fetch(`${origin}/v1/upgrade`, { method: "POST", body, headers })).status;
  }
  await expect.poll(() => status().catch(String), { intervals: [10] }).toBe(422);
  expect((await valley.api("Ada", "/v1/upgrade")).body.waiting).toBe(false);
});
