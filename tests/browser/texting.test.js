import { HOSTILE, MALLORY, expect, follow, heading, inspect, press, problem, tab, test } from "./valley.js";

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
  for (const key of ["Tab", "Tab", "Enter"]) await hugo.keyboard.press(key);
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
