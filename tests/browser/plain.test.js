// What a villager reads: one number on both sides of a stall, and no word of an engineer's.

import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { expect, follow, harrow, heading, inspect, pays, press, problem, test } from "./valley.js";

test("the till and the customer show the same number for a sale that has just been paid", async ({ valley }) => {
  const { number } = (await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450 })).body;
  const [bruno, digits] = [await valley.open("Bruno", "till"), `…${String(number).slice(-4)}`];
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 450, sale: number });
  const ada = await valley.open("Ada", "payment?id=1");
  await expect(heading(ada, "Paid")).toBeVisible();
  await expect(ada.locator(".verdict")).toContainText(`Sale ${digits}`);
  await inspect(ada, "payment-numbered");
  await expect(bruno.locator(".just-paid li")).toHaveText([`✓ 4.50Ada${digits}`]);
  await inspect(bruno, "till-numbered");
  await follow(ada, "What the words mean");
  await expect(ada.getByText("The seven relays near your home")).toBeVisible();
  await inspect(ada, "meanings");
});

test("a page's refusal names no command", async ({ valley }) => {
  const ada = await valley.open("Ada", "confirm?id=1&payee=Nobody&amount=100");
  await press(ada, "Pay 1.00");
  await expect(problem(ada)).toHaveText(/press “Ask the network for new members”\.$/);
});

test("a member's page has the balance of the last audit", async ({ valley }) => {
  await pays(valley, "Ada", "Bruno", "3.20");
  await valley.cli("Sam", ["steward", "audit"]);
  const sam = await valley.open("Sam", "member?name=Ada", "/site/steward/");
  await expect(sam.getByText("Balance−3.20")).toBeVisible();
  await inspect(sam, "steward-member-balance");
});

test("a handset that has made a slip refuses a charter from before the move", async ({ valley }) => {
  const charter = test.info().outputPath("charter.bin");
  await valley.cli("Sam", ["steward", "charter", charter]);
  await valley.mischief({ do: "lose", node: (await valley.handset("Ada")).name });
  const ada = await valley.open("Ada");
  await press(ada, "My handset was stolen");
  await ada.getByLabel("Recovery words").fill(await valley.words("Ada"));
  await press(ada, "Make the slip");
  await ada.getByLabel("Charter file").setInputFiles(charter);
  await press(ada, "Continue");
  await expect(problem(ada)).toContainText("That file is from before the move");
  await inspect(ada, "charter-before-move");
});

test("a command whose answer is lost says how to repeat it, and is then done once", async ({ valley }) => {
  const file = `${(await valley.handset("Sam")).folder}/address`;
  const address = readFileSync(file, "utf8");
  const lossy = createServer((client) => {
    const node = connect(Number(address.split(":")[1]), "127.0.0.1");
    let isLost = false;
    client.on("data", (bytes) => {
      isLost ||= bytes.includes("/v1/steward/notice");
      node.write(bytes.toString().replace(/^host: .*$/m, `host: ${address.trim()}`));
    });
    node.on("data", (bytes) => (isLost ? client.destroy() : client.write(bytes)));
    client.on("close", () => node.destroy());
  });
  const { folder } = await valley.handset("Sam");
  await new Promise((resolve) => lossy.listen(0, "127.0.0.1", resolve));
  const notice = (...more) => harrow(["steward", "notice", "Market on Saturday", "--handset", folder, ...more]);
  writeFileSync(file, `127.0.0.1:${lossy.address().port}`);
  const { stderr } = await notice().catch((failure) => failure);
  writeFileSync(file, address);
  lossy.close();
  await notice("--retry", stderr.match(/--retry (\w+)/)[1]);
  expect((await valley.api("Sam", "/v1/steward")).body.notices).toHaveLength(1);
});

test("the steward finds someone who has yet to join", async ({ valley }) => {
  writeFileSync(`${(await valley.handset("Sam")).folder}/expected.json`, JSON.stringify([{ name: "Wilma Reed", home: "farm", limit: 0 }]));
  const sam = await valley.open("Sam", "members", "/site/steward/");
  await sam.getByLabel("Find a member").fill("wilma");
  await expect(sam.getByRole("listitem")).toHaveText([/Wilma Reed.*Yet to join/]);
  await expect(sam.getByText("0 members, and 1 yet to join")).toBeVisible();
  await inspect(sam, "steward-yet-to-join");
});

test("on a wide map a village is drawn and named over the relays round it", async ({ valley }) => {
  const sam = await valley.open("Sam", "relays", "/site/steward/");
  const drawn = await sam.evaluate(async () => {
    const { drawMap } = await import("/site/shared/map.js");
    const relays = [-1, 0, 1].flatMap((east_km) => [-1, 0, 1].map((north_km) => ({ kind: "relay", name: "R", east_km, north_km })));
    const ends = [-20, 20].map((east_km) => ({ kind: "relay", name: "End", east_km, north_km: 0 }));
    const map = drawMap({ places: [{ kind: "village", name: "Mill", east_km: 0, north_km: 0 }, ...relays, ...ends] });
    return [[...map.querySelectorAll(".place")].at(-1).textContent, map.querySelector(".name").textContent];
  });
  expect(drawn).toEqual(["Mill", "Mill"]);
});
