import { readFileSync } from "node:fs";
import { MALLORY, call, expect, follow, heading, inspect, pays, press, problem, restartWithClockBack, saved, scanCode, tab, test } from "./valley.js";

const openDesk = (valley, view) => valley.open("Sam", view, "/site/steward/");

test("a deputy takes over from a steward whose handset and words are lost", async ({ valley }) => {
  const ada = await valley.open("Ada", "more");
  await follow(ada, "Become the steward");
  await press(ada, "Make the key");
  const sam = await scanCode(ada, "Your code", await openDesk(valley, "log"));
  await press(sam, "Name as deputy");
  await expect(sam.getByText("Your deputy is Ada")).toBeVisible();
  await inspect(sam, "steward-deputy");
  await expect.poll(async () => (await valley.api("Ada", "/v1/succession")).body.deputy).toBe(true);
  expect((await valley.api("Ada", "/v1/steward/limit", { member: "Bruno", limit: 1 })).status).toBe(403);
  await expect(valley.cli("Bruno", ["steward", "take-over"])).rejects.toThrow("not the deputy's");
  await valley.mischief({ do: "kill", node: (await valley.handset("Sam")).name });

  await tab(ada, "More");
  await follow(ada, "Take over as steward");
  await inspect(ada, "take-over");
  await press(ada, "Take over");
  await expect(ada.getByRole("link", { name: "Open the steward’s pages" })).toBeVisible();
  await valley.cli("Ada", ["steward", "freeze", "Sam"]);
  await expect.poll(() => valley.cli("Ada", ["steward", "log"])).toMatch(/deputy Ada: in force[^]*hand-over Ada: in force[^]*freeze Sam: in force/);
});

test("a treasurer corrects a name, and exports the members and a kept audit", async ({ valley }) => {
  const desk = await openDesk(valley, "members");
  await follow(desk, "Bruno");
  const rename = (name) => desk.getByLabel("Name", { exact: true }).fill(name).then(() => press(desk, "Correct the name"));
  await rename("ada");
  await expect(problem(desk)).toContainText("looks like it");
  await rename("Brunó Weiss");
  await expect(heading(desk, "Log")).toBeVisible();
  await expect.poll(() => valley.cli("Ada", ["refresh"]).then(() => valley.cli("Ada", ["directory"]))).toContain("Brunó Weiss");
  expect(await pays(valley, "Ada", "Bruno", "2")).toContain("to Brunó Weiss: completed");
  await expect(valley.cli("Sam", ["steward", "rename", "Ada", "bruno"])).rejects.toThrow("looks like it");
  for (const order of ["kill", "start"]) await valley.mischief({ do: order, node: (await valley.handset("Bruno")).name });
  await expect.poll(() => valley.cli("Bruno", ["balance"]).catch(String)).toMatch(/Brunó Weiss.* 2\.00/);

  await tab(desk, "Audit");
  await press(desk, "Begin an audit");
  await expect(desk.getByRole("list", { name: "Kept audits" }).getByRole("listitem")).toHaveCount(1);
  await inspect(desk, "steward-audits");
  expect((await saved(desk, "Save")).text).toMatch(/^account members:Bruno \d+ {2}; now Brunó Weiss$/m);
  const { text } = await saved(desk, "Save the members as a sheet");
  expect(text).toMatch(/^"Brunó Weiss","[^"]+",[\d.]+,2\.00,"\d{4}-[^"]+","\d{4}-[^"]+","member"$/m);
  expect(text).toMatch(/^"Edith","[^"]+",[\d.]+,0\.00,"\d{4}-[^"]+","","member"$/m);
  expect(text).toContain(`"'${MALLORY.slice(0, 5)}`);
  const file = test.info().outputPath("members.csv");
  await valley.cli("Sam", ["steward", "members", "--csv", file]);
  expect(readFileSync(file, "utf8")).toBe(text);
  expect(await valley.cli("Sam", ["steward", "audits"])).toMatch(/^audit 1, as of .*: in order; payments: 1\n$/);
});

test("a steward who has handed over still saves the audits that they made", async ({ valley }) => {
  await pays(valley, "Ada", "Bruno", "2");
  await valley.cli("Sam", ["steward", "audit"]);
  await valley.cli("Sam", ["steward", "hand-over", "Ada", JSON.parse(await valley.cli("Ada", ["keys", "steward", "--json"])).slip]);
  expect(await valley.cli("Sam", ["steward", "audits"])).toContain("payments: 1");
  const more = await valley.open("Sam", "more");
  const label = await more.getByRole("button", { name: /^Save the audit of/ }).textContent();
  expect((await saved(more, label)).text).toContain("members:Bruno");
});

test("a former steward's records bring the audits to the new desk", async ({ valley }, info) => {
  await pays(valley, "Ada", "Bruno", "2");
  await valley.cli("Sam", ["steward", "audit"]);
  await valley.cli("Sam", ["steward", "hand-over", "Ada", JSON.parse(await valley.cli("Ada", ["keys", "steward", "--json"])).slip]);
  const { path } = await saved(await valley.open("Sam", "more"), "Save the desk’s records");
  await expect.poll(async () => (await valley.api("Ada", "/v1/steward")).status).toBe(200);

  const desk = await valley.open("Ada", "more");
  for (const name of ["Open the steward’s pages", "Audit"]) await desk.getByRole("link", { name }).click();
  await desk.getByLabel("Former steward’s name").fill("Sam");
  await desk.getByLabel("Their records").setInputFiles(path);
  await press(desk, "Add the records");
  await expect(desk.getByRole("list", { name: "Kept audits" }).getByRole("listitem")).toHaveText([/1 payment/]);

  const words = ["steward", "records", info.outputPath("records")];
  await valley.cli("Sam", words);
  expect(await valley.cli("Ada", [...words, "--saved-by", "Sam"])).toContain("added");
  expect((await valley.api("Ada", "/v1/steward/audits")).body).toHaveLength(1);
});

test.describe("at 200 times life", () => {
  test.use({ demoOptions: [["--quiet", "--speed", "200"], { scope: "test" }] });

  test("after three days the desk audits unasked, and keeps the audit through a restart", async ({ valley }) => {
    await pays(valley, "Ada", "Bruno", "2");
    expect((await valley.api("Sam", "/v1/steward/audits")).body).toEqual([]);
    const { nodes } = (await call(valley.link, "/v1/valley")).body;
    await Promise.all(nodes.map(({ name }) => restartWithClockBack(valley, name, -3 * 86400)));
    await expect.poll(() => valley.cli("Sam", ["steward", "audits"]).catch(String)).toContain("in order; payments: 1");
    await restartWithClockBack(valley, "Sam", 0);
    const desk = await openDesk(valley, "audit");
    await expect(desk.getByRole("list", { name: "Kept audits" }).getByRole("listitem")).toHaveText([/1 payment · in order/]);
    expect((await saved(desk, "Save")).text).toContain("members:Bruno");
  });
});
