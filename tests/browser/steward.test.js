import { execFileSync, spawnSync } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { HOSTILE, MALLORY, call, expect, follow, harrow, inspect, pays, press, problem, restartWithClockBack, restartWithSetting, saved, tab, test } from "./valley.js";

async function openDesk(valley, context) {
  const [{ origin, hash }, page] = [new URL((await valley.handset("Sam")).link), await context.newPage()];
  await page.goto(`${origin}/site/steward/${hash}`);
  return page;
}

const newest = (page) => page.getByRole("main").getByRole("listitem").first();

test("a steward lowers a limit, freezes an account and thaws it, and each takes effect", async ({ valley, context }) => {
  const desk = await openDesk(valley, context);
  const openAda = () => tab(desk, "Members").then(() => follow(desk, "Ada"));
  const inForce = async (words) => {
    await expect(newest(desk)).toContainText(words);
    await expect(newest(desk)).toContainText("In force");
  };
  const adaKnows = (holds) => expect.poll(async () => holds((await valley.api("Ada", "/v1/account")).body)).toBe(true);
  await expect(desk.getByText(MALLORY)).toBeVisible();
  await inspect(desk, "steward-members");

  await openAda();
  await desk.getByLabel("Credit limit").fill("lots");
  await press(desk, "Set limit");
  await expect(problem(desk)).toContainText("like 12.50");
  await inspect(desk, "steward-member");
  await desk.getByLabel("Credit limit").fill("10");
  await press(desk, "Set limit");
  await inForce("Limit set to 10.00");
  await adaKnows(({ room }) => room === 1000);
  expect(await pays(valley, "Ada", "Bruno", "10.01")).toContain("refused");

  await openAda();
  await press(desk, "Freeze");
  await inForce("Frozen");
  expect(await pays(valley, "Ada", "Bruno", "1")).not.toContain("completed");
  await openAda();
  await press(desk, "Thaw");
  await inForce("May pay again");
  await inspect(desk, "steward-log");
  await expect.poll(() => pays(valley, "Ada", "Bruno", "1")).toContain("completed");
  expect((await valley.api("Ada", "/v1/steward/freeze", { member: "Bruno", frozen: true })).status).toBe(403);
});

test("a freeze that cannot leave the desk is not called in force, and the desk says why", async ({ valley, context }) => {
  await expect.poll(async () => (await valley.api("Sam", "/v1/steward")).body.ready).toBe(true);
  for (const { relay } of (await valley.api("Sam", "/v1/steward/relays")).body) await valley.mischief({ do: "kill", node: relay });
  expect((await valley.api("Sam", "/v1/steward/freeze", { member: "Ada", frozen: true })).status).toBe(200);
  await restartWithSetting(valley, "Sam", /tcp = ".*"/, 'serial = "unplugged"');
  await expect.poll(() => valley.cli("Sam", ["steward", "members"]).catch(String)).toContain("FROZEN (NOT YET IN FORCE)");

  const desk = await openDesk(valley, context);
  await expect(desk.getByRole("link", { name: "Ada" })).toContainText("Not yet in force");
  await follow(desk, "Ada");
  await expect(desk.getByRole("main")).toContainText("The account may still pay. It cannot leave the desk until five relays");
  await expect(desk.getByRole("main")).toContainText("radio is not answering");
});

test("a sheet admits members and changes limits, once its preview is accepted", async ({ valley, context }) => {
  await expect.poll(async () => (await valley.api("Sam", "/v1/steward")).body.ready).toBe(true);
  const log = async () => (await valley.api("Sam", "/v1/steward")).body;
  const [village] = Object.keys((await log()).vacancies);
  const { slip } = JSON.parse(await harrow(["keys", "--json", "apply"]));
  const desk = await openDesk(valley, context);
  await desk.getByText("from a spreadsheet").click();
  const preview = (rows) => desk.getByLabel("Or paste the rows").fill(`Name\tVillage\tLimit\tApplication\n${rows}`).then(() => press(desk, "Preview"));
  await preview("");
  await expect(problem(desk)).toContainText("lists nobody");
  await preview(`Ada\t\t£700\nNobody\t\t5\nBruno\t${village}\t5\t${slip}`);
  await expect(problem(desk).getByRole("listitem")).toContainText(["line 3: no member is called “Nobody”", "line 4: “Bruno” is a member already"]);

  const rows = `ada\t\t£700\nZoë\t${village}\t25\t${slip}`;
  await preview(rows);
  await expect(desk.getByText("1 member will be admitted, 1 changed")).toBeVisible();
  expect((await log()).amendments).toEqual([]);
  await press(desk, "Accept");
  await expect(desk.getByText("2 changes signed")).toBeVisible();
  await expect.poll(async () => (await log()).amendments.map(({ name, limit, in_force }) => [name, limit, in_force])).toEqual([["Ada", 70000, true], ["Zoë", 2500, true]]);
  await preview(rows);
  await expect(desk.getByText("and 2 left as they are")).toBeVisible();
  await desk.reload();
  await desk.getByLabel("Find a member").fill("zoe");
  await expect(desk.getByRole("link", { name: "Zoë" })).toContainText("Limit 25.00");
});

test("a notice is shown whatever the handset's clock says", async ({ valley }) => {
  await restartWithClockBack(valley, "Ada", -3 * 86400);
  await pays(valley, "Ada", "Bruno", "1");
  // A handset can miss a notice, and the desk takes one at a time.
  await expect.poll(async () => {
    await valley.api("Sam", "/v1/steward/notice", { body: "No market on Friday" });
    return valley.cli("Ada", ["notices"]);
  }, { intervals: [3000] }).toContain("Friday");
  await expect((await valley.open("Ada")).getByText("No market on Friday").first()).toBeVisible();
  await expect.poll(async () => Math.abs((await valley.api("Ada", "/v1/notices")).body[0].age_s)).toBeLessThan(86400);
});

test("a notice goes after two days, and those that were dated ahead hide no later one", async ({ valley, context }) => {
  const ages = { stale: 3 * 86400, later: 60, ahead: -86400, further: -86401 };
  const json = Object.entries(ages).map(([body, age_s]) => ({ body, age_s, issued_s: 1e6 - age_s }));
  await context.route("**/v1/notices*", (route) => route.fulfill({ json }));
  const shown = (await valley.open("Ada")).getByRole("paragraph").filter({ hasText: "From the steward" });
  await expect(shown).toHaveText([/later$/, /further$/, /ahead$/]);
});

test("every notice stays listed, on the desk and for a member who was off when it was sent", async ({ valley, context }) => {
  const bodies = ["The ford is closed", "No market on Friday", "The hall is open"];
  const { name } = await valley.handset("Ada");
  await valley.mischief({ do: "kill", node: name });
  for (const body of bodies) await expect.poll(async () => (await valley.api("Sam", "/v1/steward/notice", { body })).status).toBe(200);
  const desk = await openDesk(valley, context);
  await tab(desk, "Notices");
  await expect(desk.getByRole("main").getByRole("listitem")).toHaveText(bodies.toReversed().map((body) => new RegExp(`^${body}.*Sent$`)));

  await valley.mischief({ do: "start", node: name });
  await expect.poll(async () => (await valley.api("Ada", "/v1/notices")).body).toHaveLength(3);
  const ada = await valley.open("Ada");
  await follow(ada, "All notices");
  await expect(ada.getByRole("main").getByRole("listitem")).toContainText(bodies.toReversed());
  await inspect(ada, "notices");
});

test("a steward broadcasts a notice, and sees the relays on a map", async ({ valley, context }) => {
  const desk = await openDesk(valley, context);
  await tab(desk, "Notices");
  await desk.getByLabel("Notice", { exact: true }).fill(HOSTILE);
  await press(desk, "Broadcast");
  await expect(problem(desk)).toContainText("110 bytes");
  await desk.getByLabel("Notice", { exact: true }).fill(HOSTILE.slice(0, 90));
  await press(desk, "Broadcast");
  await expect(newest(desk)).toContainText("Sent");
  await inspect(desk, "steward-notices");
  const heard = () => Promise.all(["Ada", "Bruno", "Hugo", "Ines"].map((name) => valley.cli(name, ["notices"])));
  await expect.poll(async () => (await heard()).join()).toContain("<script>");

  await tab(desk, "Relays");
  await press(desk, "Ask for fresh reports");
  await expect(desk.getByText("airtime left ·")).toHaveCount(8);
  await inspect(desk, "steward-relays");
  await follow(desk, "quarry");
  const fact = (name) => desk.getByRole("row", { name }).getByRole("cell");
  await expect(fact("Version")).toHaveText((await harrow(["--version"])).split(" ")[1].trim());
  await expect(fact("Clock")).toContainText("Agrees");
  writeFileSync(join((await valley.handset("Sam")).folder, "..", "quarry", "battery-percent"), "12\n");
  for (const order of ["kill", "start"]) await valley.mischief({ do: order, node: "quarry" });
  await press(desk, "Ask for fresh reports");
  await expect(fact("Battery")).toHaveText("12%");
  await expect(desk.getByText("Battery low")).toBeVisible();
  await inspect(desk, "steward-relay");
  await follow(desk, "replace it");
  await desk.getByLabel("The new relay's slip").fill("relay:00");
  await press(desk, "Replace this relay");
  await expect(problem(desk)).toContainText("without proof");
  await inspect(desk, "steward-replace");
});

test("an audit over the radio sums to zero, and hledger accepts its journal", async ({ valley, context }) => {
  await pays(valley, "Ada", MALLORY, "12.50");
  await pays(valley, "Hugo", "Ada", "3");
  const desk = await openDesk(valley, context);
  const audited = () => valley.cli("Sam", ["steward", "audit", "--json"]).then(JSON.parse, () => null);
  await expect.poll(audited).toMatchObject({ in_order: true, sum: 0, payments: 2, balances: { Ada: -950, [MALLORY]: 1250 } });

  const { folder } = await valley.handset("Sam");
  const journal = (...names) => valley.cli("Sam", ["steward", "audit", "--journal", join(folder, ...names)]);
  const keys = readFileSync(join(folder, "keys.toml"));
  await expect(journal("keys.toml")).rejects.toThrow("is left as it is");
  expect(readFileSync(join(folder, "keys.toml"))).toEqual(keys);
  await expect(journal("no such folder", "books.journal")).rejects.toThrow("cannot write");
  for (let times = 0; times < 2; times++) await journal("books.journal");
  expect(readFileSync(join(folder, "books.journal"), "utf8")).toContain("12.50");

  await tab(desk, "Audit");
  await expect(desk.getByText("The books are in order.")).toBeVisible();
  await inspect(desk, "steward-audit");
  const { path } = await saved(desk, "Save for hledger");
  test.skip(Boolean(spawnSync("hledger", ["--version"]).error), "hledger is not installed");
  const hledger = (...words) => execFileSync("hledger", ["-f", `journal:${path}`, ...words], { encoding: "utf8" });
  hledger("check", "--strict", "ordereddates");
  expect(hledger("balance", "Ada")).toContain("-9.50 Harrow");
});

test("a dead relay is replaced, and its successor's vote completes a payment", async ({ valley }) => {
  const sam = (...words) => valley.cli("Sam", ["steward", ...words]);
  const switchRelay = (relay, on) => valley.mischief({ do: on ? "start" : "kill", node: relay });
  await pays(valley, "Ada", "Bruno", "1");
  const folder = join((await valley.handset("Sam")).folder, "..", "mill");
  await switchRelay("mill", false);
  ["keys.toml", "node.redb"].forEach((file) => rmSync(join(folder, file)));
  const { slip } = JSON.parse(await harrow(["keys", "relay", folder, "mill", "--json"]));
  await sam("replace", "mill", slip);
  await expect(sam("charter", join(folder, "keys.toml"))).rejects.toThrow("is left as it is");
  await sam("charter", join(folder, "charter.bin"));
  const settings = join(folder, "settings.toml");
  writeFileSync(settings, readFileSync(settings, "utf8").replace(/^charter = .*/m, 'charter = "charter.bin"'));
  await switchRelay("mill", true);
  await expect.poll(() => sam("log")).toContain("replace mill: in force");

  for (const relay of ["barn", "chapel"]) await switchRelay(relay, false);
  expect(await pays(valley, "Ada", "Bruno", "2")).toContain("completed");
  expect((await valley.api("Bruno", "/v1/takings")).body.at(-1).signers).toContain("mill");
});

test("no file or code carries an amendment off before it is decided, unless the steward forces it", async ({ valley }) => {
  const { nodes } = (await call(valley.link, "/v1/valley")).body;
  const relays = nodes.filter((node) => readFileSync(join(node.folder, "settings.toml"), "utf8").includes("[relay]"));
  for (const { name } of relays.slice(3)) await valley.mischief({ do: "kill", node: name });
  const { slip } = JSON.parse(await harrow(["keys", "apply", "--json"]));
  await valley.cli("Sam", ["steward", "admit", "Jo", slip, "--home", "cottages"]);
  const lodger = JSON.parse(await harrow(["keys", "apply", "--json"]));
  await valley.cli("Sam", ["steward", "join", "Lou", lodger.slip, "--household", "Sam"]);
  const welcome = () => valley.api("Sam", "/v1/steward/welcome", { application: slip });
  const pay = () => valley.api("Sam", "/v1/payments", { id: 1, payee: "Jo", amount: 1 });
  const entry = valley.api("Sam", "/v1/household/words", { words: lodger.words, new_pin: "4711" });
  const [payment, ...others] = await Promise.all([pay(), valley.api("Sam", "/v1/charter"), welcome(), entry]);
  for (const { status, body } of others) {
    expect([status, body.error]).toEqual([409, expect.stringContaining("until five relays of the steward's ward have noted it")]);
  }
  expect([payment.status, payment.body.error]).toEqual([422, expect.stringContaining("admission has yet to leave")]);

  const saving = valley.cli("Sam", ["steward", "charter", test.info().outputPath("charter.bin")]);
  await valley.cli("Sam", ["steward", "proceed", "--force"]);
  expect(await saving).toContain("saved");
  expect((await welcome()).body.codes).toHaveLength(1);
  expect((await pay()).status).toBe(200);
});

test("a desk says whose payments a lost freeze still holds, and offers the thaw", async ({ valley, context }) => {
  await context.route(/\/v1\/steward\??$/, async (route) => {
    const overview = await (await route.fetch()).json();
    await route.fulfill({ json: { ...overview, held: [{ member: "Ada", change: "a freeze or a new key", witnesses: 7 }] } });
  });
  const desk = await openDesk(valley, context);
  const note = desk.getByText("a freeze or a new key was lost with an earlier desk, and 7 of 7 witnesses");
  await expect(note).toBeVisible();
  await inspect(desk, "steward-held");
  await note.getByRole("link", { name: "Ada" }).click();
  await expect(desk.getByRole("button", { name: /^(Freeze|Thaw)$/ })).toHaveCount(2);
  await inspect(desk, "steward-held-member");
  await context.unrouteAll({ behavior: "ignoreErrors" });
});
