import { expect, inspect, press, test } from "./valley.js";

/** These states take a lost handset or hours of waiting, so `change` makes up part of the handset's answer. */
const bend = (page, list, change) => page.route(`**/v1/${list}/changes*`, async (route) => {
  const json = await (await route.fetch({ url: route.request().url().replace(/cursor=[^&]*/, "cursor=") })).json();
  await route.fulfill({ json: { ...json, items: json.items.map(change) } });
});

async function write(valley, body) {
  const ada = await valley.open("Ada", "chat?name=Hugo");
  await ada.getByLabel("Message").fill(body);
  await press(ada, "Send");
  await expect(ada.getByRole("log")).toContainText("Delivered");
  return [ada, (await valley.api("Ada", "/v1/texts")).body.at(-1).id];
}

test("a text that was given up is sent again by one button, and only once", async ({ valley }) => {
  const [ada, id] = await write(valley, "At noon");
  await bend(ada, "texts", (text) => (text.id === id ? { ...text, delivered: false, overtaken: true } : text));
  await expect(ada.getByRole("log")).toContainText("Given up");
  await inspect(ada, "given-up");
  await press(ada, "Send again");
  await expect(ada.getByRole("log")).toContainText("Delivered");
  await expect(ada.getByRole("button", { name: "Send again" })).toHaveCount(0);
  expect((await valley.api("Hugo", "/v1/inbox")).body).toMatchObject([{ body: "At noon" }, { body: "At noon" }]);
});

test("a held text is confirmed by its button, and a late one says when it was written", async ({ valley }) => {
  const [ada, id] = await write(valley, "At noon");
  await bend(ada, "texts", (text) => ({ ...text, delivered: false, held: true }));
  await expect(ada.getByRole("log")).toContainText("Held");
  const answer = ada.waitForResponse(`**/v1/texts/${id}/confirm`);
  await press(ada, "Send it anyway");
  expect(await (await answer).json()).toMatchObject({ id, held: false });

  const hugo = await valley.open("Hugo", "chat?name=Ada");
  await expect(hugo.getByRole("log")).toContainText("At noon");
  await expect(hugo.getByRole("log")).not.toContainText("Written about");
  await bend(hugo, "inbox", (text) => ({ ...text, written_s: text.stored_s - 3 * 3600 }));
  await expect(hugo.getByRole("log")).toContainText("Written about");
});

test("the button on a text behind a held one says that it may pass that over", async ({ valley }) => {
  const [ada] = await write(valley, "At noon");
  await ada.getByLabel("Message").fill("Bring eggs");
  await press(ada, "Send");
  await bend(ada, "texts", (text) => ({ ...text, delivered: false, held: true }));
  await expect(ada.getByRole("log").getByRole("button")).toHaveText(["Send it anyway", "Send it, even without the earlier ones"]);
  await inspect(ada, "held");
});
