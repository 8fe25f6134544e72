// Offers and wants, groups and urgent calls.

import { HOSTILE, call, expect, follow, heading, inspect, loseAnswer, press, problem, tab, test } from "./valley.js";

const dated = (valley, name) => expect.poll(async () => (await valley.api(name, "/v1/offers")).body.dated).toBe(true);
const listing = (page, name) => page.getByRole("region", { name });

async function say(page, words) {
  await page.getByLabel("Message").fill(words);
  await press(page, "Send");
}

test("an offer reaches a neighbour, is found, leads to a payment, and is withdrawn or removed", async ({ valley }) => {
  await Promise.all(["Ada", "Bruno", "Sam", "Edith"].map((name) => dated(valley, name)));
  const [bruno, ada, sam] = [await valley.open("Bruno"), await valley.open("Ada", "offers"), await valley.open("Sam", "offers")];
  await follow(bruno, "Offers and wants");
  await follow(bruno, "Post an offer or a want");
  await bruno.getByLabel("What, and at what price?").fill("é".repeat(51));
  await press(bruno, "Post it");
  await expect(problem(bruno)).toContainText("Write one line of 1 to 100 letters");
  await bruno.getByLabel("What, and at what price?").fill("Crème fraîche, 2.40 a pot");
  await inspect(bruno, "posting");
  await loseAnswer(bruno, "/v1/offers");
  await press(bruno, "Post it");
  await expect(problem(bruno)).toContainText("not answering");
  await press(bruno, "Post it");
  await expect(listing(bruno, "Crème")).toHaveCount(1);
  await valley.cli("Edith", ["want", "A plumber, this week", "--days", "7"]);
  await valley.cli("Edith", ["offer", HOSTILE.slice(0, 95)]);

  await expect(ada.locator(".listing")).toHaveCount(3);
  await inspect(ada, "offers");
  await ada.getByLabel("Show").selectOption("Wants");
  await expect(ada.locator(".listing strong")).toHaveText(["A plumber, this week"]);
  await ada.getByLabel("Show").selectOption("Offers");
  await ada.getByLabel("Search").fill("harrow CREME");
  await expect(ada.locator(".listing strong")).toHaveText(["Crème fraîche, 2.40 a pot"]);
  expect(await valley.cli("Ada", ["offers", "plumb"])).toMatch(/^ *\d+ {2}Edith, of Harrow, wants: A plumber, this week\n$/);
  await listing(ada, "Crème").getByRole("link", { name: "Pay" }).click();
  await expect(ada.getByLabel("Note")).toHaveValue("Crème fraîche, 2.40 a pot");

  const [{ id }] = JSON.parse(await valley.cli("Ada", ["offers", "plumb", "--json"])).lines;
  await expect(valley.cli("Ada", ["withdraw", id])).rejects.toThrow("no such line");
  await expect(valley.cli("Ada", ["withdraw", id, "--as-steward"])).rejects.toThrow("only the steward");
  await listing(sam, "script").getByRole("button", { name: "Remove, as steward" }).click();
  await press(bruno, "Withdraw");
  await expect.poll(async () => (await valley.api("Ada", "/v1/offers")).body.lines.map(({ body }) => body)).toEqual(["A plumber, this week"]);
  for (const number of [1, 2, 3, 4, 5]) await valley.cli("Ada", ["offer", `Lot ${number}`]);
  await expect(valley.cli("Ada", ["offer", "Lot 6"])).rejects.toThrow("up to 5 offers and wants");
});

test("a handset with no date asks for a withdrawal again, and does not say that the line is gone", async ({ valley }) => {
  await dated(valley, "Ada");
  const [{ body: { id } }, { name: node }] = [await valley.api("Ada", "/v1/offers", { body: "Eggs" }), await valley.handset("Ada")];
  await valley.mischief({ do: "kill", node });
  const relays = (await call(valley.link, "/v1/valley")).body.nodes.filter(({ members }) => !members.length);
  for (const { name } of relays) await valley.mischief({ do: "kill", node: name });
  await valley.mischief({ do: "start", node });
  await expect.poll(() => valley.api("Ada", "/v1/offers").then(({ body }) => body.dated, String)).toBe(false);
  expect((await valley.api("Ada", `/v1/lines/${id}/withdraw`, {})).status).toBe(409);
});

test("a village's talk reaches a neighbour who was off, and no other village", async ({ valley }) => {
  await Promise.all(["Ada", "Bruno"].map((name) => dated(valley, name)));
  const { name: node } = await valley.handset("Edith");
  await valley.mischief({ do: "kill", node });
  const ada = await valley.open("Ada", "texts");
  await follow(ada, "Groups");
  await follow(ada, "Harrow");
  await expect(ada.getByText("Nobody confirms them")).toBeVisible();
  await say(ada, "Whose sheep are on the green?");
  await expect.poll(() => valley.cli("Bruno", ["village"])).toContain("Ada: Whose sheep");
  await valley.cli("Bruno", ["village", "Mine, sorry"]);
  await expect(ada.locator(".bubble > p")).toHaveText(["Whose sheep are on the green?", "Mine, sorry"]);
  await inspect(ada, "village");
  await valley.mischief({ do: "start", node });
  await expect.poll(() => valley.cli("Edith", ["village"]).catch(String)).toMatch(/Ada: Whose sheep.*\n.*Bruno: Mine, sorry/);
  await dated(valley, "Hugo");
  expect(await valley.cli("Hugo", ["village"])).toBe("nothing yet\n");
});

test("a group's text goes once to each member, says who lacks it, and stays out of private conversations", async ({ valley }) => {
  const { name: node } = await valley.handset("Hugo");
  await valley.mischief({ do: "kill", node });
  const ada = await valley.open("Ada", "groups");
  await follow(ada, "Start a group");
  await ada.getByLabel("Name of the group").fill("Choir");
  await ada.getByLabel("First message").fill("Practice at six");
  await ada.getByLabel("Bruno").check();
  await press(ada, "Send");
  await expect(problem(ada)).toContainText("3 to 8 members");
  await ada.getByRole("searchbox").fill("hug");
  await ada.getByLabel("Hugo").check();
  await inspect(ada, "gather");
  await loseAnswer(ada, "/v1/groups");
  await press(ada, "Send");
  await expect(problem(ada)).toContainText("not answering");
  await press(ada, "Send");
  await expect(ada.locator(".undelivered")).toHaveText(/^Not yet delivered to .Hugo.$/);

  const bruno = await valley.open("Bruno", "texts");
  await expect(bruno.getByRole("link", { name: "Groups" })).toContainText("1 new");
  await expect(bruno.getByRole("main").getByRole("listitem")).toHaveCount(0);
  await follow(bruno, "Groups");
  await inspect(bruno, "groups");
  await follow(bruno, "Choir");
  await say(bruno, HOSTILE);
  await expect(bruno.locator("nav [data-view=texts]")).toHaveAttribute("data-count", "");
  await expect(ada.locator(".bubble p")).toHaveText(["Practice at six", HOSTILE]);
  await inspect(ada, "group");
  await valley.mischief({ do: "start", node });
  await expect.poll(() => valley.cli("Hugo", ["groups"]).catch(String)).toContain("Ada: Practice at six");
  await valley.cli("Hugo", ["group", "Choir", "I will be late"]);
  await expect(ada.locator(".bubble p")).toHaveText(["Practice at six", HOSTILE, "I will be late"]);
  await expect(ada.getByText("Delivered to all")).toBeVisible();
  await ada.getByText("Delete", { exact: true }).click();
  await press(ada, "Delete this conversation from this handset");
  await expect(ada.getByRole("main").getByRole("listitem")).toHaveText([/Your village/]);
});

test("an urgent call sounds on a warden's locked page, outlives a restart, and ends with an answer", async ({ valley }) => {
  await valley.cli("Bruno", ["pin"], { HARROW_NEW_PIN: "2580" });
  const { name: node } = await valley.handset("Bruno");
  await valley.mischief({ do: "kill", node });
  const hugo = await valley.open("Hugo");
  await follow(hugo, "Urgent calls");
  await expect(hugo.getByText("This is no rescue service")).toBeVisible();
  await follow(hugo, "Choose my wardens");
  await hugo.getByLabel("Bruno").check();
  await hugo.getByLabel("Edith").check();
  await inspect(hugo, "wardens");
  await press(hugo, "Save");
  await hugo.getByLabel("Where are you, and what is wrong?").fill("Fallen in the top field");
  await inspect(hugo, "urgent");
  await press(hugo, "Call my wardens");
  await expect(listing(hugo, "Fallen").getByRole("paragraph")).toHaveText(["EdithArrived, not seen yet", "BrunoNot reached"]);
  await inspect(hugo, "urgent-calling");
  const own = (await valley.handset("Hugo")).name;
  for (const order of [{ do: "kill", node: own }, { do: "start", node: own }, { do: "start", node }]) await valley.mischief(order);

  const bruno = await valley.open("Bruno");
  await bruno.getByRole("link", { name: "An urgent call is waiting" }).click();
  await expect(bruno.getByText("top field")).toHaveCount(0);
  await bruno.getByLabel("PIN").fill("2580");
  await bruno.keyboard.press("Enter");
  await expect(heading(bruno, "Urgent, from Hugo")).toBeVisible();
  await inspect(bruno, "urgent-received");
  await press(bruno, "Tell them that I have seen it");
  await expect(bruno.locator(".alarm")).toHaveCount(0);
  await expect.poll(() => valley.cli("Hugo", ["calls"])).toContain("ended; answered by Bruno; stored, not answered, by Edith: Fallen");
  await tab(bruno, "Home");

  for (const id of [1, 2, 2]) await valley.cli("Hugo", ["call", "Still here", "--id", id]);
  await expect(valley.cli("Hugo", ["call", "Again"])).rejects.toThrow("which is the limit");
  expect(await valley.cli("Hugo", ["close-call", "Hugo", 1])).toMatch(/ 1 {2}ended;/);
  await expect(valley.cli("Ada", ["call", "Help"])).rejects.toThrow("you have no wardens");
});
