import { choosePin, copyWords, expect, follow, harrow, heading, inspect, pays, press, problem, scanCode, tab, test } from "./valley.js";
import { copyFileSync, mkdirSync } from "node:fs";
import { join } from "node:path";

const DESK = "/site/steward/";
const newest = (page) => page.getByRole("main").getByRole("listitem").first();

test("a newcomer joins a household by a code, and pays, is paid and writes from its handset", async ({ valley }) => {
  const phone = await valley.open("Hugo", "more");
  await follow(phone, "Add someone");
  await inspect(phone, "share");
  await press(phone, "Make my words");
  const words = await copyWords(phone);
  await inspect(phone, "share-code");
  const steward = await scanCode(phone, "Your code", await valley.open("Sam"));
  await steward.getByLabel("Name").fill("Juno Hugosdottir");
  await steward.getByLabel("Credit limit").fill("20");
  await inspect(steward, "steward-lodge");
  await press(steward, "Admit to the household");
  await expect(newest(steward)).toContainText("In force");

  await expect.poll(async () => (await valley.api("Hugo", "/v1/directory")).body).toContain("Juno Hugosdottir");
  await press(phone, "The steward has admitted me");
  await phone.getByLabel("Recovery words").fill(words);
  await choosePin(phone, "2468", "Start");
  await expect(heading(phone, "Who is it?")).toBeVisible();
  for (const order of ["kill", "start"]) await valley.mischief({ do: order, node: (await valley.handset("Hugo")).name });

  const juno = (...words) => valley.cli("Hugo", [...words, "--member", "Juno Hugosdottir"], { HARROW_PIN: "2468" });
  expect(await juno("pay", "Bruno", "3", "--wait")).toContain("completed");
  expect(await pays(valley, "Bruno", "Juno Hugosdottir", "1")).toContain("completed");
  await juno("text", "Hugo", "I live here now");
  await expect.poll(() => valley.cli("Hugo", ["inbox", "--member", "Hugo"])).toContain("I live here now");
  await juno("text", "Bruno", "I have moved in with Hugo");
  await expect.poll(() => valley.cli("Bruno", ["inbox"])).toContain("I have moved in with Hugo");
});

test("a member leaves only at zero, and can then not be paid", async ({ valley }) => {
  await pays(valley, "Ada", "Hugo", "2.50");
  const desk = await valley.open("Sam", "members", DESK);
  const beginLeaving = async () => {
    await tab(desk, "Members");
    await follow(desk, "Hugo");
    await follow(desk, "Leaving the exchange");
    await press(desk, "Let them leave");
  };
  await beginLeaving();
  await expect(desk.getByText("cannot leave with a balance of 2.50")).toBeVisible();
  await inspect(desk, "steward-leave");
  expect(await valley.cli("Sam", ["steward", "members"])).toContain("CANNOT LEAVE at 2.50");
  await press(desk, "Let them stay");
  await expect.poll(() => pays(valley, "Hugo", "Ada", "2.50")).toContain("completed");

  await beginLeaving();
  await expect(desk.getByText("They have left")).toBeVisible();
  await expect.poll(async () => (await valley.api("Sam", "/v1/directory")).body).not.toContain("Hugo");
  expect(await pays(valley, "Ada", "Hugo", "1")).not.toContain("completed");
});

test("a text that is asked for again after its recipient has left is answered as it stands", async ({ valley }) => {
  const write = () => valley.api("Sam", "/v1/texts", { id: 1, recipient: "Hugo", body: "Goodbye" });
  await expect.poll(async () => (await write()).body.delivered).toBe(true);
  await valley.cli("Sam", ["steward", "leave", "Hugo"]);
  await expect.poll(async () => (await valley.api("Sam", "/v1/directory")).body).not.toContain("Hugo");
  expect((await write()).body.delivered).toBe(true);
});

test("a text to one who has left is either deleted or said to stay", async ({ valley }) => {
  await valley.mischief({ do: "kill", node: (await valley.handset("Hugo")).name });
  await valley.api("Sam", "/v1/texts", { id: 1, recipient: "Hugo", body: "Too late" });
  await valley.cli("Sam", ["steward", "leave", "Hugo"]);
  await expect.poll(async () => (await valley.api("Sam", "/v1/texts")).body[0].recipient_left).toBe(true);
  const { moved } = (await valley.api("Sam", "/v1/texts/move", { to: "deleted", sent: [1] })).body;
  const listed = (await valley.api("Sam", "/v1/texts")).body;
  expect(moved + listed.length).toBe(1);
});

test("a steward makes room, adds a relay and hands over, and the heir signs the next amendment", async ({ valley }) => {
  const desk = await valley.open("Sam", "members", DESK);
  await follow(desk, "Make room for more");
  await desk.getByLabel("How many more").fill("9000");
  await press(desk, "Make room");
  await expect(problem(desk)).toContainText("has numbers left for");
  await inspect(desk, "steward-room");
  await desk.getByLabel("How many more").fill("6");
  await press(desk, "Make room");
  await expect(newest(desk)).toContainText("In force");
  expect(await valley.cli("Sam", ["steward", "log"])).toContain("10 at market");

  const nodes = join((await valley.handset("Sam")).folder, "..");
  mkdirSync(join(nodes, "tower"));
  copyFileSync(join(nodes, "mill", "settings.toml"), join(nodes, "tower", "settings.toml"));
  const { slip } = JSON.parse(await harrow(["keys", "relay", join(nodes, "tower"), "tower", "--json"]));
  await tab(desk, "Relays");
  await follow(desk, "Add a relay");
  await desk.getByRole("img", { name: "Map" }).click({ position: { x: 20, y: 20 } });
  await expect(desk.getByLabel("east")).toHaveValue(/\d/);
  for (const [label, value] of [["Name", "tower"], ["east", "90"], ["north", "-0.5"], ["slip", slip]]) await desk.getByLabel(label).fill(value);
  await press(desk, "Add the relay");
  await expect(problem(desk)).toContainText("No other relay would hear");
  await inspect(desk, "steward-add-relay");
  await desk.getByLabel("east").fill("5.9");
  await press(desk, "Add the relay");
  await expect(newest(desk)).toContainText("Relay added");
  expect(await valley.cli("Sam", ["steward", "relays"])).toContain("tower, Fell End");

  const heir = await valley.open("Ada", "more");
  await follow(heir, "Become the steward");
  await press(heir, "Make the key");
  await expect(heir.getByRole("img", { name: "Your code" })).toBeVisible();
  await inspect(heir, "succession");
  const steward = await scanCode(heir, "Your code", desk);
  await follow(steward, "Hand the stewardship over instead");
  await expect(steward.getByText("The steward will be Ada")).toBeVisible();
  await inspect(steward, "steward-hand-over");
  await steward.getByLabel("Hand over for good?").selectOption("Yes");
  await press(steward, "Hand over");
  await expect(heading(steward, "Handed over")).toBeVisible();
  const limits = (name) => valley.api(name, "/v1/steward/limit", { member: "Bruno", limit: 700 }).then(({ status }) => status);
  expect(await limits("Sam")).toBe(403);
  await expect.poll(() => limits("Ada")).toBe(200);
  await expect.poll(() => valley.cli("Ada", ["steward", "log"])).toContain("limit Bruno, limit 7.00: in force");
});

test("the command line does the same, and a steward can change only the key", async ({ valley }) => {
  const sam = (...words) => valley.cli("Sam", ["steward", ...words]);
  expect(await sam("room", "farm", 2)).toContain("room farm, for 2 more");
  const { slip, words } = JSON.parse(await harrow(["keys", "apply", "--json"]));
  await sam("join", "Kit", slip, "--household", "Ines");
  const entering = () => valley.cli("Ines", ["keys", "enter"], { HARROW_WORDS: words, HARROW_NEW_PIN: "1357" }).catch(String);
  await expect.poll(entering).toContain("Kit is on this handset now");

  await sam("leave", "Ines");
  const offered = JSON.parse(await valley.cli("Sam", ["keys", "steward", "--json"])).slip;
  await expect(sam("hand-over", "Ada", offered)).rejects.toThrow("from the handset of");
  await sam("hand-over", "Sam", offered);
  for (const order of ["kill", "start"]) await valley.mischief({ do: order, node: (await valley.handset("Sam")).name });
  // For an hour after a start the duty cycle allows a question each half minute, so each of these steps takes the valley
  // five to fifteen minutes on any machine, and has a wait of its own.
  await expect.poll(async () => (await valley.api("Sam", "/v1/steward")).body.ready).toBe(true);
  await expect.poll(() => sam("members")).toContain("Ines, Fell End: has left");
  await expect.poll(() => sam("log")).toContain("hand-over Sam: in force");
});

test("a lost handset is recovered from a backup without the words of a member who has left", async ({ valley }) => {
  const as = (member, ...words) => valley.cli("Cleo", [...words, "--member", member]);
  await as("Dan", "text", "Cleo", "I am moving away");
  await as("Cleo", "text", "Dan", "Keep well");
  await valley.cli("Sam", ["steward", "leave", "Dan"]);
  await expect.poll(() => valley.cli("Sam", ["steward", "members"])).toContain("Dan, Fell End: has left");
  await expect.poll(() => as("Cleo", "refresh").then(() => valley.api("Cleo", "/v1/directory")).then(({ body }) => body)).not.toContain("Dan");
  const [backup, charter] = ["farm.harrow", "charter.bin"].map((name) => test.info().outputPath(name));
  await as("Cleo", "backup", backup);
  await valley.cli("Sam", ["steward", "charter", charter]);
  await valley.mischief({ do: "lose", node: (await valley.handset("Cleo")).name });

  const secrets = { HARROW_WORDS: await valley.words("Cleo"), HARROW_NEW_PIN: "1111", HARROW_PIN: "1111" };
  await valley.cli("Cleo", ["recover", "--charter", charter, "--backup", backup], secrets);
  expect(await valley.cli("Cleo", ["inbox"], secrets)).toContain("I am moving away");
  expect(await valley.cli("Cleo", ["pay", "Ines", "1", "--wait"], secrets)).toContain("completed");
});
