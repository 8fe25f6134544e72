import {
  call, choosePin, copyWords, enterWords, expect, follow, harrow, heading, inspect, preparePayment, press, problem, saved, scanCode, tab, test,
} from "./valley.js";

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

async function apply(blank, name) {
  await press(blank, "I want to join");
  await blank.getByLabel("Your name").fill(name);
  await press(blank, "Make my words");
}

/** Others join meanwhile, so that a blank handset's charter is out of date. */
async function admitOthers(valley, homes) {
  for (const [number, home] of homes.entries()) {
    const { slip } = JSON.parse(await harrow(["keys", "apply", "--json"]));
    await valley.cli("Sam", ["steward", "admit", `Early Bird ${number}`, slip, "--home", home]);
  }
}

test("a newcomer makes their own words, shows a code, scans the steward's, and pays and is found", async ({ valley }) => {
  const blank = await valley.open("spare");
  await apply(blank, "Bruno");
  await expect(blank.getByRole("listitem")).toHaveCount(24);
  const words = (await blank.getByRole("listitem").allTextContents()).join(" ");
  await inspect(blank, "new-words");
  await press(blank, "I have written them down");
  await blank.getByLabel("Recovery words").fill(words.replace(/\w+$/, "chedar"));
  await press(blank, "Check");
  await expect(problem(blank)).toContainText("Word 24 is not right");
  await blank.getByLabel("Recovery words").fill(words);
  await press(blank, "Check");
  await expect(heading(blank, "Show this code to the steward")).toBeVisible();
  for (const order of ["kill", "start"]) await valley.mischief({ do: order, node: "spare" });
  const applicant = await valley.open("spare");
  await expect(heading(applicant, "Show this code to the steward")).toBeVisible();
  await inspect(applicant, "application");

  const stranger = await scanCode(applicant, "Your code", await valley.open("Ada"));
  await expect(stranger.getByText("It is for the steward to scan")).toBeVisible();
  const steward = await scanCode(applicant, "Your code", await valley.open("Sam"));
  await expect(steward.getByLabel("Name")).toHaveValue("Bruno");
  await steward.getByLabel("Village").selectOption("market");
  await steward.getByLabel("Name").fill("bruno");
  await steward.getByLabel("Credit limit").fill("50");
  await press(steward, "Admit");
  await expect(problem(steward)).toContainText("has that name already");
  await inspect(steward, "admit");
  await steward.getByLabel("Name").fill(NEWCOMER);
  await press(steward, "Admit");
  await expect(steward.getByRole("img", { name: "Welcome code" })).toBeVisible();
  await inspect(steward, "welcome");
  const newcomer = await scanCode(steward, "Welcome code", applicant);
  await expect(newcomer.getByText(NEWCOMER)).toBeVisible();
  await inspect(newcomer, "admitted");
  await choosePin(newcomer, "2468", "Start");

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

test("a handset that is several admissions behind takes the codes in order, as text, and refuses a forged one", async ({ valley }) => {
  await admitOthers(valley, ["farm", "farm", "farm", "cottages"]);
  const [blank, steward] = [await valley.open("spare"), await valley.open("Sam", "admit", DESK)];
  await apply(blank, "Mary Jane");
  await copyWords(blank);
  await steward.getByLabel("Their code, as text").fill(await blank.getByLabel("Your code, as text").inputValue());
  await press(steward, "Continue");
  await press(steward, "Admit");
  await expect(steward.getByText("there are 2 codes")).toBeVisible();
  await inspect(steward, "welcome-in-parts");
  const first = await steward.getByLabel("Welcome code, as text").inputValue();
  await press(steward, "Next code");
  const second = await steward.getByLabel("Welcome code, as text").inputValue();

  const paste = async (text) => {
    await blank.getByLabel("The steward’s code, as text").fill(text);
    await press(blank, "Continue");
  };
  await blank.getByText("Paste the steward’s code").click();
  await paste(second);
  await expect(problem(blank)).toContainText("scan them in order");
  await paste(first.replace(/(=.{40})(.)/, (_, before, letter) => before + (letter === "A" ? "B" : "A")));
  await expect(problem(blank)).toContainText("not from the steward");
  await press(steward, "First code again");
  await expect((await scanCode(steward, "Welcome code", blank)).getByText("Scan the steward’s next one")).toBeVisible();
  await paste(second);
  await choosePin(blank, "2468", "Start");
  await tab(blank, "Pay");
  await expect(blank.getByText("Early Bird 3")).toBeVisible();
});

test("a handset that is too far behind for codes is given the charter as a file", async ({ valley }) => {
  await admitOthers(valley, [...Array(4).fill("farm"), ...Array(4).fill("cottages"), ...Array(3).fill("market")]);
  for (let limit = 1; limit <= 30; limit++) await valley.cli("Sam", ["steward", "limit", "Ada", limit]);
  const blank = await valley.open("spare");
  await apply(blank, "Late Comer");
  await copyWords(blank);
  const steward = await scanCode(blank, "Your code", await valley.open("Sam"));
  await press(steward, "Admit");
  await press(blank, "The steward gave me a file");
  await blank.getByLabel("Charter file").setInputFiles((await saved(steward, "Save today's charter")).path);
  await press(blank, "Continue");
  await choosePin(blank, "2468", "Start");
  await expect(blank.getByRole("navigation")).toBeVisible();
});

test("a handset in use catches up with many admissions from a file, and refuses a file that is no charter", async ({ valley }) => {
  const { name: own } = await valley.handset("Edith");
  await valley.mischief({ do: "kill", node: own });
  await admitOthers(valley, Array(4).fill("farm"));
  const { path } = await saved(await valley.open("Sam", "log", DESK), "Save today's charter");
  const { nodes } = (await call(valley.link, "/v1/valley")).body;
  for (const { name } of nodes.filter(({ name }) => name !== own)) await valley.mischief({ do: "kill", node: name });
  await valley.mischief({ do: "start", node: own });
  await expect.poll(() => valley.cli("Edith", ["directory"]).catch(String)).toContain("Bruno");
  expect(await valley.cli("Edith", ["directory"])).not.toContain("Early Bird");

  const edith = await valley.open("Edith", "more");
  await follow(edith, "Catch up from a file");
  await edith.getByLabel("Charter file").setInputFiles({ name: "charter.bin", mimeType: "text/plain", buffer: Buffer.from("a photo") });
  await press(edith, "Take it");
  await expect(problem(edith)).toContainText("not a charter");
  await edith.getByLabel("Charter file").setInputFiles(path);
  await press(edith, "Take it");
  await expect(edith.getByText("now has all the members")).toBeVisible();
  await inspect(edith, "charter-taken");
  await tab(edith, "Pay");
  await edith.getByRole("searchbox").fill("Early Bird 3");
  await expect(edith.getByRole("link", { name: "Early Bird 3" })).toBeVisible();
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
  const steward = await valley.open("Sam", "member?name=Bruno", DESK);
  const giveSlip = async () => {
    await follow(steward, "Move an account to a new key");
    await steward.getByLabel("Proof").fill(await ada.getByLabel("Your slip").inputValue());
    await steward.getByRole("main").getByRole("button").click();
  };
  await giveSlip();
  await expect(problem(steward)).toContainText("the account of Ada, and not of Bruno");
  await tab(steward, "Members");
  await follow(steward, "Ada");
  await giveSlip();
  await expect(steward.getByText("This moves the account of Ada")).toBeVisible();
  await inspect(steward, "steward-move");
  expect((await valley.api("Sam", "/v1/steward")).body.amendments).toHaveLength(1);
  await press(steward, "Move the account of Ada");
  await handOver(steward, ada, words);
  await expect(heading(ada, "Your account is ready")).toBeVisible();
  await expect(ada.locator(".figure")).toHaveText("20.00");
  await preparePayment(ada, "Edith", "1");
  await press(ada, "Pay 1.00");
  await expect(heading(ada, "Paid")).toBeVisible();
});
