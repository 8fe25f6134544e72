import { enterWords, expect, follow, heading, inspect, preparePayment, press, problem, saved, tab, test } from "./valley.js";

const DESK = "/site/steward/";
const NEWCOMER = `<img src=x onerror="alert(3)"> O'Néill`;

/** The steward waits for the change to be in force, and hands today's charter to the blank handset. */
async function handOver(steward, blank, words) {
  await expect(steward.getByRole("listitem").first()).toContainText("In force");
  await blank.getByLabel("Charter file").setInputFiles((await saved(steward, "Save today's charter")).path);
  await press(blank, "Continue");
  await enterWords(blank, words, "2468");
  await press(blank, "Go on without a backup");
  await blank.getByLabel("PIN", { exact: true }).fill("2468");
  await press(blank, "Unlock");
}

test("a newcomer makes their own words, is admitted by the steward, and pays and is found", async ({ valley }) => {
  const newcomer = await valley.open("spare");
  await press(newcomer, "I want to join");
  await press(newcomer, "Make my words");
  await expect(newcomer.getByRole("listitem")).toHaveCount(24);
  const words = (await newcomer.getByRole("listitem").allTextContents()).join(" ");
  await inspect(newcomer, "new-words");
  await press(newcomer, "I have written them down");
  await newcomer.getByLabel("Recovery words").fill(words.replace(/\w+$/, "chedar"));
  await press(newcomer, "Check");
  await expect(problem(newcomer)).toContainText("Word 24 is not right");
  await newcomer.getByLabel("Recovery words").fill(words);
  await press(newcomer, "Check");
  const slip = await newcomer.getByLabel("Your slip").inputValue();
  expect((await saved(newcomer, "Save the slip")).text).toBe(slip);
  await inspect(newcomer, "slip");

  const steward = await valley.open("Sam", "more");
  await follow(steward, "Open the steward’s pages");
  await follow(steward, "Admit a member");
  await steward.getByLabel("Name").fill("Bruno");
  await steward.getByLabel("Home").selectOption("market");
  await steward.getByLabel("Credit limit").fill("50");
  await steward.getByLabel("Application").fill(slip);
  await press(steward, "Admit");
  await expect(problem(steward)).toContainText("has that name already");
  await steward.getByLabel("Name").fill(NEWCOMER);
  await press(steward, "Admit");
  await handOver(steward, newcomer, words);

  await preparePayment(newcomer, "Bruno", "4.50");
  await press(newcomer, "Pay 4.50");
  await expect(heading(newcomer, "Paid")).toBeVisible();
  const bruno = await valley.open("Bruno", "till");
  await expect(bruno.getByRole("list", { name: "Paid", exact: true })).toContainText(NEWCOMER);

  const hugo = await valley.open("Hugo", "write");
  await hugo.getByRole("searchbox").fill("neill");
  // The button is hidden if this handset has happened to hear of the newcomer already.
  await hugo.getByText("Ask the network for new members").dispatchEvent("click");
  await follow(hugo, NEWCOMER);
  await hugo.getByLabel("Message").fill("Welcome to the valley");
  await press(hugo, "Send");
  await tab(newcomer, "Texts");
  await expect(newcomer.getByText("Welcome to the valley")).toBeVisible();
});

test("a stolen handset is frozen, and its member moves their account to a new one", async ({ valley }) => {
  await valley.cli("Bruno", ["pay", "Ada", "20", "--wait"]);
  await valley.cli("Sam", ["steward", "freeze", "Ada"]);
  await expect.poll(async () => (await valley.api("Sam", "/v1/steward")).body.amendments[0].in_force).toBe(true);
  const thief = await valley.open("Ada");
  await preparePayment(thief, "Hugo", "20");
  await press(thief, "Pay 20.00");
  await expect(heading(thief, "Refused, not paid")).toBeVisible();
  await tab(thief, "Home");
  await expect(thief.getByText("The steward has frozen your key")).toBeVisible();
  await valley.mischief({ do: "kill", node: (await valley.handset("Ada")).name });

  const [ada, words] = [await valley.open("spare"), await valley.words("Ada")];
  await press(ada, "My handset was stolen");
  await ada.getByLabel("Recovery words").fill(words);
  await press(ada, "Make the slip");
  const steward = await valley.open("Sam", "move", DESK);
  await steward.getByLabel("Proof").fill(await ada.getByLabel("Your slip").inputValue());
  await press(steward, "Move the account");
  await handOver(steward, ada, words);
  await expect(heading(ada, "Your account is ready")).toBeVisible();
  await expect(ada.locator(".figure")).toHaveText("20.00");
  await preparePayment(ada, "Edith", "1");
  await press(ada, "Pay 1.00");
  await expect(heading(ada, "Paid")).toBeVisible();
});
