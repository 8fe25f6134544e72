import { expect, heading, inspect, press, test } from "./valley.js";

test.use({ demoOptions: [["--speed", "5"], { scope: "test" }], viewport: { width: 1280, height: 1000 } });

test("a newcomer cuts the link, kills a relay, pays the stall, heals the valley and sees pending turn to paid", async ({ valley, page }) => {
  await page.goto(valley.link);
  const [ada, bruno] = ["Ada", "Bruno"].map((name) => page.frameLocator(`iframe[title^=${name}]`));
  await expect(page.getByText(/[1-9]\d* frames on the air/)).toBeVisible();
  await expect(bruno.getByRole("list", { name: "Paid", exact: true }).getByRole("listitem")).not.toHaveCount(0);

  await press(page, "Cut the link");
  await expect(page.getByText("Payments stay pending")).toBeVisible();
  await page.getByRole("switch", { name: "Relay mill" }).click();
  await expect(page.getByRole("switch", { name: "Relay mill" })).not.toBeChecked();
  await bruno.getByLabel("Price").fill("7.25");
  await press(bruno, "Show code");
  await press(page, "Scan code");
  await press(ada, "Pay 7.25");
  await expect(heading(ada, "Pending, not paid yet")).toBeVisible();
  await expect(heading(bruno, "Not paid yet")).toBeVisible();

  await press(page, "Heal");
  await expect(heading(bruno, "Paid")).toBeVisible();
  await expect(heading(ada, "Paid")).toBeVisible();
  await press(page, "Lose it");
  await expect(heading(ada, "A new handset")).toBeVisible();
  await inspect(page, "demo");
});
