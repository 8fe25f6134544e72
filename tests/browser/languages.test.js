// A member's pages in the languages that are shipped.

import { expect, heading, inspect, press, problem, tab, test } from "./valley.js";

const VIEWS = ["home", "texts", "pay", "till", "more", "statement", "bills", "standing", "wages", "phones", "meanings", "lost"];

test.describe("on an Arabic phone", () => {
  test.use({ locale: "ar-EG" });

  test("a member pays from right to left, in the keyboard's own digits", async ({ valley }) => {
    const ada = await valley.open("Ada", "pay?payee=Bruno");
    await expect(ada.locator("html")).toHaveAttribute("dir", "rtl");
    await press(ada, "تابع");
    await expect(problem(ada)).toContainText("اكتب المبلغ بالأرقام");
    await expect(ada.getByLabel("المبلغ")).toBeFocused();
    await ada.getByLabel("المبلغ").fill("٤٫٥٠");
    await press(ada, "تابع");
    await press(ada, "ادفع 4.50");
    await expect(heading(ada, "مدفوعة")).toBeVisible();
    await inspect(ada, "arabic-paid");
    await tab(ada, "الرئيسية");
    await expect(ada.locator(".figure")).toContainText("\u200e−4.50");
    for (const view of VIEWS) await inspect(await opened(valley, view), `arabic-${view}`);
  });

  test("a long English text is listed by its beginning", async ({ valley }) => {
    await valley.api("Bruno", "/v1/texts", { id: 1, recipient: "Ada", body: `Start ${"and so on ".repeat(20)}` });
    const words = (await opened(valley, "texts")).locator("small bdi");
    const [box, room] = [await words.boundingBox(), await words.locator("..").boundingBox()];
    expect(box.x).toBeGreaterThanOrEqual(room.x);
  });
});

test("the form for a housemate's words has the width of the phone", async ({ valley }) => {
  const page = await opened(valley, "words");
  expect((await page.getByLabel("Recovery words").boundingBox()).width).toBeGreaterThan(300);
});

async function opened(valley, view) {
  const page = await valley.open("Bruno", view);
  await expect(page.locator(`.view.${view}`)).toBeVisible();
  return page;
}

test("a language that is picked stays, and the steward's pages stay in English", async ({ valley }) => {
  const bruno = await valley.open("Bruno", "more");
  await bruno.getByLabel("Language").selectOption("es");
  await expect(heading(bruno, "Más")).toBeVisible();
  await valley.api("Ada", "/v1/payments", { id: 1, payee: "Bruno", amount: 450 });
  await tab(bruno, "Caja");
  await expect(bruno.getByText(/· 1 pago$/)).toBeVisible();
  for (const view of VIEWS) await inspect(await opened(valley, view), `spanish-${view}`);

  await (await valley.open("Sam", "more")).getByLabel("Language").selectOption("ar");
  const sam = await valley.open("Sam", "members", "/site/steward/");
  await expect(heading(sam, "Members")).toBeVisible();
  await expect(sam.locator("html")).toHaveAttribute("lang", "en");
});

test("a cancelled request has no button in another language", async ({ valley }) => {
  await valley.api("Bruno", "/v1/sales", { id: 1, amount: 450, customer: "Ada" });
  const ada = await valley.open("Ada", "more");
  await ada.getByLabel("Language").selectOption("es");
  await expect(heading(ada, "Más")).toBeVisible();
  const log = (await valley.open("Ada", "chat?name=Bruno")).getByRole("log");
  await expect(log.getByRole("link")).toHaveText("Pagar 4.50");
  await expect(log).toContainText("Por favor, paga 4.50 (venta ");
  await valley.api("Bruno", "/v1/sales/1/cancel", {});
  await expect(log).toContainText("Cancelado: no pagues 4.50");
  expect(await log.getByRole("link").count()).toBe(0);
});

test("dues that are set up in two languages are one standing order", async ({ valley }) => {
  await valley.cli("Sam", ["steward", "notice", "Dues from 2099-01: 2.00 a month to Sam"]);
  const ada = await valley.open("Ada");
  const link = await ada.locator("a.dues").getAttribute("href");
  await tab(ada, "More");
  await ada.getByLabel("Language").selectOption("es");
  await tab(ada, "Inicio");
  await expect(ada.getByRole("link", { name: "Pagarlas con un pago fijo" })).toHaveAttribute("href", link);
});

test("the handset's own refusals are in the page's language, with the names in them as they were typed", async ({ valley }) => {
  const ada = await valley.open("Ada", "more");
  await ada.getByLabel("Language").selectOption("es");
  await expect(heading(ada, "Más")).toBeVisible();
  const wages = await valley.open("Ada", "wages");
  await wages.getByLabel("Nombre de esta lista").fill("Marzo");
  const sheet = "name,amount\nAda,5\nZed $&,5\nBruno,0\n";
  await wages.locator("input[type=file]").setInputFiles({ name: "marzo.csv", mimeType: "text/csv", buffer: Buffer.from(sheet) });
  await wages.locator("form button").last().click();
  await expect(wages.getByRole("listitem")).toContainText(["línea 2: «Ada» es quien paga: borra esta línea", 'ningún miembro se llama "Zed $&": revisa cómo se escribe. Si acaba de unirse']);
  await expect(wages.getByText("La línea 4 no paga nada, y se omite.")).toBeVisible();
  await wages.getByLabel("Nombre de esta lista").fill(" ");
  await wages.locator("form button").last().click();
  await expect(problem(wages)).toHaveText("Dale a la lista un nombre corto y propio, como «Sueldos, marzo de 2027».");
});
