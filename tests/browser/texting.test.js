import { HOSTILE, MALLORY, expect, follow, heading, inspect, press, problem, restartWithClockBack, tab, test } from "./valley.js";

test("a text is delivered only once it is stored, and the reply comes by keyboard alone", async ({ valley }) => {
  const ada = await valley.open("Ada", "texts");
  await valley.mischief({ do: "cut", villages: ["Overbeck"] });
  await follow(ada, "Write a text");
  await follow(ada, "Hugo");
  await ada.getByLabel("Message").fill("x".repeat(1001));
  await press(ada, "Send");
  await expect(problem(ada)).toContainText("shorten it");
  await expect(ada.getByLabel("Message")).toHaveValue("x".repeat(1001));
  await ada.getByLabel("Message").fill("Shall I get you some cheese?");
  await press(ada, "Send");
  await expect(ada.getByRole("log")).toContainText(/Waiting|On its way/);
  expect((await valley.api("Hugo", "/v1/inbox")).body).toEqual([]);

  await valley.mischief({ do: "heal" });
  await expect(ada.getByRole("log")).toContainText("Delivered");
  expect((await valley.api("Hugo", "/v1/inbox")).body).toMatchObject([{ body: "Shall I get you some cheese?" }]);

  const hugo = await valley.open("Hugo", "texts");
  await expect(hugo.getByText("1 new")).toBeVisible();
  await expect(heading(hugo, "Texts")).toBeFocused();
  for (const key of ["Tab", "Tab", "Tab", "Enter"]) await hugo.keyboard.press(key);
  await expect(hugo.getByLabel("Message")).toBeFocused();
  await hugo.keyboard.type("Yes please, the goat's one\n");
  await expect(ada.getByRole("log")).toContainText("Yes please");
  await ada.getByLabel("Message").fill("Got it. Home by noon");
  await press(ada, "Send");
  await expect(ada.getByRole("log")).toContainText("Home by noon");
  await inspect(ada, "chat");
});

test("hostile names and messages are only ever shown as text", async ({ valley }) => {
  const [ada, mallory] = [await valley.open("Ada", "texts"), await valley.open(MALLORY, "chat?name=Ada")];
  await mallory.getByLabel("Message").fill(HOSTILE);
  await press(mallory, "Send");
  await expect(ada.getByText("1 new")).toBeVisible();
  await inspect(ada, "texts-hostile");
  await follow(ada, "1 new");
  await expect(heading(ada, MALLORY)).toBeVisible();
  await expect(ada.getByRole("log").getByRole("paragraph")).toHaveText(HOSTILE);
  await expect(ada.locator("body img, body script")).toHaveCount(0);
  await inspect(ada, "chat-hostile");
  await tab(ada, "Texts");
  await expect(heading(ada, "Texts")).toBeVisible();
  await expect(ada.getByText("1 new")).toBeHidden();
});

test("a conversation is archived, brought back and deleted, and the next text still comes", async ({ valley }) => {
  const [ada, hugo] = [await valley.open("Ada", "chat?name=Hugo"), await valley.open("Hugo", "texts")];
  const say = async (words) => {
    await ada.getByLabel("Message").fill(words);
    await press(ada, "Send");
    await expect(hugo.getByText("1 new")).toBeVisible();
  };
  await say("The key is under the mat");
  await follow(hugo, "1 new");
  await follow(hugo, "Archive or delete");
  await expect(hugo.getByText("keeps their own copy")).toBeVisible();
  await inspect(hugo, "chat-tidy");
  await press(hugo, "Archive 1 text");
  await expect(heading(hugo, "Texts")).toBeVisible();
  await expect(hugo.getByText("under the mat")).toBeHidden();

  await follow(hugo, "Archived texts");
  await follow(hugo, "under the mat");
  await follow(hugo, "Bring back or delete");
  await press(hugo, "Bring back 1 text");
  await expect(heading(hugo, "Texts")).toBeVisible();
  await follow(hugo, "under the mat");
  await follow(hugo, "Archive or delete");
  await press(hugo, "Delete 1 text for good");
  await expect(heading(hugo, "Texts")).toBeVisible();
  for (const path of ["/v1/inbox", "/v1/inbox?archived=true", "/v1/feed"]) {
    expect(JSON.stringify((await valley.api("Hugo", path)).body)).not.toContain("under the mat");
  }

  await say("Found it?");
  expect((await valley.api("Hugo", "/v1/inbox")).body).toMatchObject([{ number: 1, body: "Found it?" }]);
});

const inbox = async (valley, member) => (await valley.api(member, "/v1/inbox")).body.map((text) => text.body);

test("a conversation keeps its order, and a paid request shows as paid, after the clock has gone back", async ({ valley }) => {
  await valley.cli("Bruno", ["text", "Ada", "Come on Monday"]);
  await valley.api("Bruno", "/v1/sales", { id: 1, amount: 380, customer: "Ada" });
  await expect.poll(() => inbox(valley, "Ada")).toHaveLength(2);
  await restartWithClockBack(valley, "Ada", Infinity);
  await valley.cli("Ada", ["text", "Bruno", "Which Monday?"]);
  await valley.cli("Bruno", ["text", "Ada", "Tuesday after all"]);
  await expect.poll(() => inbox(valley, "Ada")).toHaveLength(3);
  const request = (await inbox(valley, "Ada"))[1];
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 380, sale: Number(request.match(/sale (\d+)/)[1]) });

  const log = (await valley.open("Ada", "chat?name=Bruno")).getByRole("log");
  await expect(log.getByRole("paragraph")).toHaveCount(4);
  expect(await log.getByRole("paragraph").allTextContents()).toEqual(["Come on Monday", request, "Which Monday?", "Tuesday after all"]);
  expect(await log.getByRole("link", { name: "Pay 3.80" }).count()).toBe(0);
});

test("a new text is in view in a long conversation, though the clock was set back", async ({ valley }) => {
  // Notes to herself, which need no airtime. Each is shown twice: as written and as received.
  for (let id = 0; id < 100; id++) await valley.api("Ada", "/v1/texts", { id, recipient: "Ada", body: `Old ${id}` });
  await restartWithClockBack(valley, "Ada", 8 * 3600);
  await valley.api("Ada", "/v1/texts", { id: 100, recipient: "Ada", body: "The ewes are out" });
  await expect.poll(() => inbox(valley, "Ada")).toHaveLength(101);

  const bubbles = (await valley.open("Ada", "chat?name=Ada")).getByRole("log").getByRole("paragraph");
  await expect(bubbles).toHaveCount(200);
  expect((await bubbles.allTextContents()).includes("The ewes are out"), "the new text is on the page").toBe(true);
});

test("a text that is sent again after it was deleted is answered as it stands", async ({ valley }) => {
  const text = { id: 1, recipient: "Ada", body: "Buy salt" };
  await valley.api("Ada", "/v1/texts", text);
  await expect.poll(async () => (await valley.api("Ada", "/v1/texts/move", { to: "deleted", sent: [1] })).body.moved).toBe(1);
  expect(await valley.api("Ada", "/v1/texts", text)).toMatchObject({ status: 200, body: { ...text, delivered: true } });
  expect((await valley.api("Ada", "/v1/texts", { ...text, body: "Buy sugar" })).status).toBe(422);
  expect(await inbox(valley, "Ada")).toEqual(["Buy salt"]);
});

test("a reload keeps which texts were read, and one that is half written", async ({ valley }) => {
  for (const [count, sender] of ["Hugo", "Bruno"].entries()) {
    await valley.cli(sender, ["text", "Ada", "Are you in?"]);
    await expect.poll(() => inbox(valley, "Ada")).toHaveLength(count + 1);
  }
  const ada = await valley.open("Ada", "chat?name=Bruno");
  await ada.getByLabel("Message").fill("Yes, until");
  await tab(ada, "Texts");
  await ada.reload();
  await expect(ada.getByRole("link", { name: "Hugo" })).toContainText("1 new");
  await expect(ada.getByText("1 new")).toHaveCount(1);
  await follow(ada, "Bruno");
  await expect(ada.getByLabel("Message")).toHaveValue("Yes, until");
  await press(ada, "Send");
  await expect(ada.getByLabel("Message")).toHaveValue("");
  await ada.reload();
  await expect(ada.getByLabel("Message")).toHaveValue("");
});

test("a page fetches only the new texts, and still sees one go that was archived elsewhere", async ({ valley }) => {
  const note = (id) => valley.api("Ada", "/v1/texts", { id, recipient: "Ada", body: `Note ${id}` });
  await note(0);
  await expect.poll(async () => (await valley.api("Ada", "/v1/texts")).body[0].delivered).toBe(true);
  const [ada, fetched] = [await valley.open("Ada", "chat?name=Ada"), []];
  const bubbles = ada.getByRole("log").getByRole("paragraph");
  await expect(bubbles).toHaveCount(2);
  ada.on("response", (answer) => /\/v1\/(inbox|texts)/.test(answer.url()) && fetched.push(answer.text().catch(() => "")));
  await note(1);
  await expect(bubbles).toHaveCount(4);
  expect([...new Set((await Promise.all(fetched)).join().match(/Note \d/g))]).toEqual(["Note 1"]);
  await valley.api("Ada", "/v1/texts/move", { to: "archived", received: [0], sent: [0] });
  await note(2);
  await expect(bubbles).toHaveText(["Note 1", "Note 1", "Note 2", "Note 2"]);
});

test("a long conversation is fetched from its end, and its older texts only when they are asked for", async ({ valley }) => {
  for (let id = 1; id <= 210; id++) await valley.api("Ada", "/v1/texts", { id, recipient: "Ada", body: `Note ${id}.` });
  await expect.poll(async () => (await valley.api("Ada", "/v1/inbox")).body.length).toBe(210);
  const [ada, fetched] = [await valley.open("Ada", "texts"), []];
  await expect(ada.getByRole("link", { name: "Note 210." })).toContainText("210 new");
  ada.on("response", (answer) => answer.url().includes("/v1/texts") && fetched.push(answer.text().catch(() => "")));
  await follow(ada, "Note 210.");
  const bubbles = ada.getByRole("log").getByRole("paragraph");
  await expect(bubbles).toHaveCount(200);
  expect((await Promise.all(fetched)).join()).not.toContain("Note 1.");
  for (const count of [400, 420]) {
    await press(ada, "Show older");
    await expect(bubbles).toHaveCount(count);
  }
  await expect(bubbles.first()).toHaveText("Note 1.");
  await expect(ada.getByRole("button", { name: "Show older" })).toBeHidden();
});

test("an unread conversation is listed however many newer ones there are", async ({ valley }) => {
  await valley.api("Ada", "/v1/texts", { id: 1, recipient: "Bruno", body: "Any cheddar left?" });
  await expect.poll(async () => (await valley.api("Bruno", "/v1/inbox")).body).toHaveLength(1);
  await valley.api("Bruno", "/v1/texts", { id: 1, recipient: "Bruno", body: "Order more." });
  await expect.poll(async () => (await valley.api("Bruno", "/v1/inbox")).body).toHaveLength(2);
  const bruno = await valley.open("Bruno", "texts");
  // The valley has too few members to fill the list, so it is cut to one conversation.
  await bruno.route(/latest=true/, (route) => route.continue({ url: route.request().url().replace(/last=\d+/, "last=1") }));
  await bruno.reload();
  await expect(bruno.getByRole("link", { name: "Any cheddar left?" })).toContainText("1 new");
});

test("a muted member's texts are delivered, and stay out of sight until they are unmuted", async ({ valley }) => {
  await valley.cli("Bruno", ["text", "Ada", "First"]);
  const ada = await valley.open("Ada", "texts");
  await follow(ada, "Bruno");
  await follow(ada, "or mute");
  await press(ada, "Mute");
  await expect(ada.getByText("Muted", { exact: true })).toBeVisible();
  await valley.cli("Bruno", ["text", "Ada", "Second"]);
  await expect.poll(async () => (await valley.api("Bruno", "/v1/texts")).body.map(({ delivered }) => delivered)).toEqual([true, true]);
  await ada.reload();
  await ada.getByText("Muted", { exact: true }).click();
  await expect(ada).toHaveTitle("Texts · Harrow");
  await expect(ada.getByText("Second")).toHaveCount(0);
  await follow(ada, "Bruno");
  await follow(ada, "or mute");
  await press(ada, "Unmute");
  await expect(ada.getByRole("link", { name: "Bruno" })).toContainText("Second");
});
