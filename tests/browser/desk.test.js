// The desk's pages as an exchange changes under them.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, follow, harrow, heading, inspect, pays, press, problem, test } from "./valley.js";

test.use({ demoOptions: [["--quiet", "--speed", "40"], { scope: "test" }] });

const openDesk = (valley, view) => valley.open("Sam", view, "/site/steward/");
const steward = (valley, ...words) => valley.cli("Sam", ["steward", ...words]);
const knows = (valley, member, name) => expect.poll(() => valley.cli(member, ["refresh"]).then(() => valley.cli(member, ["directory"]))).toContain(name);

test("a listed member's limit leaves the form when their name does", async ({ valley }) => {
  writeFileSync(join((await valley.handset("Sam")).folder, "expected.json"), JSON.stringify([{ name: "Jo", home: "farm", limit: 150_000 }]));
  const { slip } = JSON.parse(await harrow(["keys", "apply", "--json"]));
  const desk = await openDesk(valley, `admit?application=${slip}`);
  await desk.getByLabel("Village").selectOption("market");
  await desk.getByLabel("Name").pressSequentially("Jo");
  await expect(desk.getByLabel("Credit limit")).toHaveValue(/1.500\.00/);
  await desk.getByLabel("Name").pressSequentially("anna");
  await expect(desk.getByLabel("Credit limit")).toHaveValue("0.00");
  await expect(desk.getByLabel("Village")).toHaveValue("market");
});

test("the members' pages follow a limit into force", async ({ valley }) => {
  const relays = (order) => Promise.all(["bridge", "chapel"].map((node) => valley.mischief({ do: order, node })));
  const list = await openDesk(valley, "members");
  const row = list.getByRole("link", { name: "Bruno" });
  await expect(row).toContainText("Limit 200.00");
  await relays("kill");
  await steward(valley, "limit", "Bruno", 50);
  await expect(row).toContainText("Not yet in force");
  const own = await openDesk(valley, "member?name=Bruno");
  await expect(heading(own, "Not yet in force")).toBeVisible();
  await inspect(own, "steward-member-awaited");
  await relays("start");
  await expect(heading(own, "Not yet in force")).toBeHidden();
  await expect(row).toContainText("Limit 50.00");
});

test("a member who has left is told so, and the desk signs nothing more for them", async ({ valley }) => {
  const desk = await openDesk(valley, "member?name=Edith");
  await steward(valley, "leave", "Edith");
  await expect(desk.getByText("They have left the exchange")).toBeVisible();
  await expect(desk.getByRole("button", { name: "Freeze" })).toBeHidden();
  await expect(steward(valley, "freeze", "Edith")).rejects.toThrow("has left");
  const sheet = test.info().outputPath("members.csv");
  await steward(valley, "members", "--csv", sheet);
  expect(await steward(valley, "import", sheet)).toContain("0 admissions and 0 limits");
  await expect.poll(() => valley.cli("Edith", ["refresh"]).then(() => valley.api("Edith", "/v1/account"))).toMatchObject({ body: { departure: "left", room: 0 } });
  await expect((await valley.open("Edith")).getByText("You have left the exchange")).toBeVisible();
});

test("an import's preview names the limits that change, and a village that does not", async ({ valley }) => {
  const desk = await openDesk(valley, "members");
  await desk.getByText("Admit many").click();
  await desk.getByLabel("Or paste the rows").fill("name,village,limit\nBruno,Nowhere,50\nEdith,,15000000\nAda,,200");
  await press(desk, "Preview");
  await expect(desk.getByRole("status").getByRole("paragraph")).toHaveText([
    /2 changed, and 1 left/, /“Edith” goes from 200.00 to 15000000.00. The highest so far is/, /“Bruno” goes from 200.00 to 50.00.$/, /village cannot be changed.*“Bruno”/]);
  await inspect(desk, "steward-import-preview");
});

test("naming a deputy cannot hand over, and a handover takes more than a tap", async ({ valley }) => {
  const { slip } = JSON.parse(await valley.cli("Ada", ["keys", "steward", "--json"]));
  const desk = await openDesk(valley, "log");
  await follow(desk, "Name a deputy");
  await expect(heading(desk, "Name a deputy")).toBeVisible();
  await desk.getByLabel("Their code, as text").fill(slip);
  await press(desk, "Continue");
  await expect(desk.getByRole("main").getByRole("button")).toHaveText(["Name as deputy"]);
  const scanned = await openDesk(valley, `succeed?slip=${slip}`);
  await follow(scanned, "Hand the stewardship over instead");
  await press(scanned, "Hand over");
  await expect(problem(scanned)).toContainText("cannot be undone");
  expect((await valley.api("Sam", "/v1/steward")).body.amendments).toEqual([]);
});

test("a deputy who is frozen is dismissed", async ({ valley }) => {
  await steward(valley, "deputy", "Ada", JSON.parse(await valley.cli("Ada", ["keys", "steward", "--json"])).slip);
  await steward(valley, "freeze", "Ada");
  await expect.poll(() => steward(valley, "log")).toContain("dismiss the deputy");
});

test("a corrected name reaches a client's copy of the texts, and the former one still deletes them and verifies", async ({ valley }) => {
  await valley.cli("Ada", ["text", "Bruno", "Any cheddar?"]);
  await pays(valley, "Ada", "Bruno", "2");
  const changes = async (cursor = "") => (await valley.api("Bruno", `/v1/inbox/changes?cursor=${cursor}`)).body;
  await expect.poll(async () => (await changes()).items).toHaveLength(1);
  const [{ cursor }, receipt] = [await changes(), test.info().outputPath("receipt.json")];
  writeFileSync(receipt, await valley.cli("Bruno", ["receipt", "Ada", (await valley.api("Bruno", "/v1/takings")).body[0].seq]));
  const chat = await valley.open("Bruno", "chat?name=Ada");
  await steward(valley, "rename", "Ada", "Adah");
  await knows(valley, "Bruno", "Adah");
  await expect.soft(chat.getByRole("log")).toContainText("Adah:Any cheddar?");
  expect.soft(await changes(cursor)).toMatchObject({ keep: 0, items: [{ sender: "Adah" }] });
  expect.soft(await valley.cli("Bruno", ["verify", receipt]).catch(String)).toMatch(/^genuine/);
  expect.soft(await valley.cli("Bruno", ["delete-texts", "adah"]).catch(String)).toContain('write it as "Adah"');
  expect(await valley.cli("Bruno", ["delete-texts", "Ada"])).toContain("texts deleted: 1");
});

test("a payment on the old handset is refused once the account has moved to a new key", async ({ valley }) => {
  const charter = test.info().outputPath("charter.bin");
  await steward(valley, "charter", charter);
  await steward(valley, "move", JSON.parse(await harrow(["keys", "move", "--charter", charter, "--json"], { HARROW_WORDS: await valley.words("Ada") })).slip);
  await expect.poll(() => valley.cli("Ada", ["refresh"]).then(async () => String((await valley.api("Ada", "/v1/account")).body.troubles))).toContain("moved to a new key");
  await expect(valley.cli("Ada", ["pay", "Bruno", "1"])).rejects.toThrow("moved to a new key");
  expect((await valley.api("Ada", "/v1/payments")).body).toEqual([]);
});
