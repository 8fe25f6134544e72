import { dirname } from "node:path";
import { PROGRAM, expect, inspect, press, test } from "./valley.js";

// The program `pocket` that `scripts/pocket --build` makes. `scripts/test` runs that.
const FIRMWARE = process.env.HARROW_POCKET ?? `${dirname(PROGRAM)}/../boards/thumbv8m.main-none-eabihf/release/pocket`;
test.use({ demoOptions: [["--quiet", "--speed", "3", "--pocket", FIRMWARE], { scope: "test" }], viewport: { width: 1280, height: 1000 } });

test("the demo's pocket handset writes a text, keeps it through a power cut, and can be made blank", async ({ valley, page }) => {
  await page.goto(valley.link);
  const screen = page.getByRole("region", { name: "The pocket handset" }).getByRole("img");
  const shows = (words) => expect(screen).toHaveAttribute("aria-label", words);
  await press(page, "Cut its power");
  await shows("The screen is dark");
  await press(page, "Switch it on");
  await shows(/Pia, type your PIN/);
  await screen.click();
  await page.keyboard.type("1234\n");
  await shows(/\[Pia\] 0\.00/);
  await press(page, "Down");
  await press(page, "Enter");
  await shows("[Texts] Write to someone");
  await screen.click();
  await page.keyboard.type("\nbru\n<b>Hello\n");
  await shows(/\[Bruno\] Write <b>Hello/);
  await press(page, "Heal");
  await press(page, "Cut its power");
  await press(page, "Switch it on");
  await expect.poll(async () => (await valley.api("Bruno", "/v1/inbox")).body.map(({ body }) => body)).toEqual(["<b>Hello"]);

  await press(page, "Make it blank");
  await shows(/no account yet/);
  await inspect(page, "pocket");
});
