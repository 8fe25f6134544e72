// Life's changes: a death, a move, and a handset left at home.

import { execFileSync } from "node:child_process";
import { existsSync } from "node:fs";
import { enterWords, expect, follow, heading, inspect, pays, preparePayment, press, problem, scanCode, tab, test } from "./valley.js";

const openDesk = (valley, view) => valley.open("Sam", view, "/site/steward/");
const balanceOf = async (valley, name) => (await valley.api(name, "/v1/account")).body.balance;

test("steward and deputy close a dead member's account, and every book still adds up", async ({ valley }, info) => {
  await pays(valley, "Bruno", "Edith", "30");
  await pays(valley, "Bruno", "Farid", "1");
  await valley.cli("Sam", ["steward", "audit"]);
  await valley.mischief({ do: "kill", node: (await valley.handset("Edith")).name });
  const consent = (who, amount) => valley.cli(who, ["steward", "consent", "Edith", amount, "--heir", "Farid"]);
  const ada = await valley.open("Ada", "offer");
  await press(ada, "Make the key");
  await press(await scanCode(ada, "Your code", await openDesk(valley, "log")), "Name as deputy");
  await expect.poll(async () => (await valley.api("Ada", "/v1/succession")).body.deputy).toBe(true);
  await expect(consent("Ada", "30")).rejects.toThrow("has not heard that they are leaving");

  const sam = await openDesk(valley, "leave?name=Edith");
  await press(sam, "Let them leave");
  await expect(sam.getByText("cannot leave with a balance of 30.00")).toBeVisible();
  await inspect(sam, "steward-leaving-in-credit");
  await follow(sam, "close the account");
  await expect(consent("Sam", "30")).rejects.toThrow("not the deputy's");
  await expect.poll(() => consent("Ada", "31").catch(String)).toMatch(/^close:/);
  const close = async (amount, slip) => valley.cli("Sam", ["steward", "close", "Edith", amount, "--heir", "Farid", "--slip", slip]).catch(String);
  const tooMuch = await consent("Ada", "31");
  expect(await close("30", tooMuch)).toContain("that slip gives 31.00");
  await expect.poll(() => close("31", tooMuch)).toContain("another sum than the member's balance");

  await tab(ada, "More");
  await follow(ada, "Close an account");
  await ada.getByLabel("Whose account?").fill("Edith");
  await ada.getByLabel("Their balance").fill("30");
  await ada.getByLabel("Who gets it?").fill("Farid");
  await inspect(ada, "consent");
  await press(ada, "Sign it");
  const [signing, used] = [await scanCode(ada, "Your code", sam), await consent("Ada", "30")];
  await expect(signing.getByText("gives its 30.00 to Farid")).toBeVisible();
  await inspect(signing, "steward-close");
  // Six witnesses show the balance, and closing takes the seventh. Until then the page says to try again.
  const [closed, early] = [signing.getByText("Closed, with 30.00 to Farid"), signing.getByText("yet to agree on the balance")];
  await expect.poll(async () => {
    if (await closed.isVisible()) return true;
    await press(signing, "Close the account");
    await expect(closed.or(early)).toBeVisible();
    return closed.isVisible();
  }).toBe(true);
  await inspect(signing, "steward-closed");
  expect(await close("30", used)).toContain("not leaving");

  // The heir can spend it beyond the limit of 200.
  await expect.poll(() => balanceOf(valley, "Farid")).toBe(3100);
  await expect.poll(() => valley.cli("Sam", ["steward", "log"])).toContain("close Edith, with 30.00 to Farid: in force");
  expect(await pays(valley, "Farid", "Bruno", "231")).toContain("completed");
  const { lines, unlisted } = (await valley.api("Farid", "/v1/statement")).body;
  expect([unlisted, ...lines.map((it) => [it.with, it.amount, it.balance])]).toEqual([0, ["Bruno", -23100, -20000], ["Edith", 3000, 3100], ["Bruno", 100, 100]]);
  const journal = info.outputPath("books.journal");
  await valley.cli("Sam", ["steward", "audit", "--journal", journal]);
  execFileSync("hledger", ["check", "--strict", "-f", journal]);
  const printed = String(execFileSync("hledger", ["print", "-f", journal]));
  expect(printed).toMatch(/account closed by the steward and the deputy\n.*Edith.* -30.00.*\n.*Farid.* 30.00/);
  expect(printed).not.toMatch(/no audit saw|opening balances/);
  const { accounts, turnover } = (await valley.api("Sam", "/v1/steward/report")).body;
  expect([turnover, accounts.reduce((sum, it) => sum + it.closing, 0), accounts.find((it) => it.member === "Edith").closing]).toEqual([26200, 0, 0]);
});

test("a household that has moved house is of its new village, and still pays and writes", async ({ valley }) => {
  const sam = await openDesk(valley, "member?name=Hugo");
  await follow(sam, "They have moved house");
  await press(sam, "Record the move");
  await expect(problem(sam)).toContainText("pick one of");
  await sam.getByLabel("Their new village").selectOption("farm");
  await inspect(sam, "steward-relocate");
  await press(sam, "Record the move");
  await expect(sam.getByText("Has moved house")).toBeVisible();
  await expect(valley.cli("Sam", ["steward", "relocate", "Hugo", "farm"])).rejects.toThrow("how it stands already");
  await expect.poll(async () => (await valley.api("Hugo", "/v1/village")).body.village).toBe("Fell End");
  expect(await pays(valley, "Hugo", "Ada", "2")).toContain("completed");
  await valley.cli("Ada", ["text", "Hugo", "How is the new house?"]);
  await expect.poll(() => valley.cli("Hugo", ["inbox"])).toContain("new house");
});

test("a member pays from a spare handset, which then forgets them, and their own goes on", async ({ valley }) => {
  const { name: node, folder } = await valley.handset("Greta");
  await valley.mischief({ do: "lose", node });
  const [spare, words] = [await valley.open("Greta"), await valley.words("Hugo")];
  await press(spare, "I am only borrowing it, to pay");
  await inspect(spare, "borrow");
  await enterWords(spare, words, "2468");
  await expect(spare.getByText("You have borrowed this handset")).toBeVisible();
  await valley.mischief({ do: "cut", villages: ["Harrow"] });
  await preparePayment(spare, "Bruno", "7");
  await press(spare, "Pay 7.00");
  await expect(heading(spare, "Check and pay")).toBeHidden();
  await tab(spare, "Home");
  await press(spare, "Erase my key, and hand it back");
  await expect(problem(spare)).toContainText("still pending");
  await valley.mischief({ do: "heal" });
  await expect(spare.getByRole("main").getByRole("listitem")).not.toContainText("Pending");
  await inspect(spare, "guest");
  expect(await balanceOf(valley, "Bruno")).toBe(700);
  await press(spare, "Erase my key, and hand it back");
  await expect(heading(spare, "A new handset")).toBeVisible();
  expect(["keys.toml", "node.redb", "pins.json"].filter((name) => existsSync(`${folder}/${name}`))).toEqual([]);
  await expect(valley.cli("Hugo", ["hand-back"])).rejects.toThrow("not a borrowed one");

  const secrets = { HARROW_WORDS: await valley.words("Sam"), HARROW_NEW_PIN: "1111", HARROW_PIN: "1111" };
  await valley.cli("Greta", ["borrow"], secrets);
  expect(await valley.cli("Greta", ["pay", "Bruno", "1", "--wait"], secrets)).toContain("completed");
  expect(existsSync(`${folder}/steward.key`)).toBe(false);
  await valley.cli("Greta", ["hand-back"], secrets);

  await valley.cli("Hugo", ["account", "--check"]);
  await expect.poll(() => balanceOf(valley, "Hugo")).toBe(-700);
  expect((await valley.api("Hugo", "/v1/account")).body.stood_down).toBe(false);
  expect(await pays(valley, "Hugo", "Ada", "2")).toContain("completed");
});
