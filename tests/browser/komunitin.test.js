// Moving in from Komunitin. The files have the columns of its own, and members of ours.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { nameIt, place, test } from "./exchange.js";
import { expect, harrow, inspect, problem, tab } from "./valley.js";

const MEMBERS = `id,code,name,type,status,description,address.streetAddress,address.locality,contact.email
1,FELL0001,Ann Lee,personal,active,"Eggs, and ""hedging"".

Ask at the gate.","2 Mill Lane, Fell",fell,ann@example.org
2,FELL0002,Ann Lee,business,suspended,,,Far Town,
3,FELL0003,Bo Gone,personal,deleted,,,Fell,
4,FELL0004,Cy New,personal,pending,,,Fell,
5,FELL0005,Di Moss,personal,active,,,Fell,
`;
const ACCOUNTS = `id,created,updated,code,status,balance,creditLimit,maximumBalance,key,user.id
a,2026-01-10T10:00:00.000Z,2026-09-28T17:00:00.000Z,FELL0001,active,-31.50,200.00,,GA,u
b,2026-01-10T10:00:00.000Z,2026-09-28T17:00:00.000Z,FELL0002,suspended,1.50,0.00,500.00,GB,v
c,2026-01-10T10:00:00.000Z,2026-09-28T17:00:00.000Z,FELL0003,deleted,0.00,0.00,,GC,w
d,2026-01-10T10:00:00.000Z,2026-09-28T17:00:00.000Z,FELL0005,active,30.00,100.00,,GD,x
`;

test("Komunitin's two files are joined, and what cannot be taken is named", async ({ page, exchange }, info) => {
  const exported = info.outputPath("exported");
  mkdirSync(exported);
  const write = (accounts) => Object.entries({ members: MEMBERS, accounts }).forEach(([name, text]) => writeFileSync(`${exported}/${name}.csv`, text));
  await nameIt(page);
  await place(page, "village", "Fell", 0, 0);
  const command = (...more) => harrow(["found", exchange, "--komunitin", exported, "--village", "Fell", ...more]);
  write(ACCOUNTS.replace("-31.50", "-31.505"));
  await expect(command("--accept")).rejects.toThrow("accounts.csv: line 2: mend “balance”");
  write(`${ACCOUNTS}e,,,FELLEXTR,active,4.00,0.00,,GE,\n`);
  await expect(command("--accept")).rejects.toThrow("“FELLEXTR” has a balance of 4.00, and no member");
  write(ACCOUNTS);
  expect(await command()).toContain("the limits come to 300.00, the credits to 31.50 and the debts to 31.50");

  await tab(page, "Members");
  await page.getByText("Move in from Komunitin").click();
  for (const name of ["members", "accounts"]) await page.getByLabel(`Its ${name}.csv`).setInputFiles(`${exported}/${name}.csv`);
  const press = (name) => page.getByRole("button", { name }).click();
  await press("Preview");
  await expect(problem(page)).toContainText(/members\.csv: line 5: .* lives in “Far Town”/);
  await page.getByLabel("If their locality").selectOption("Fell");
  await press("Preview");
  await expect(page.getByText("3 members will be added")).toBeVisible();
  await inspect(page, "komunitin");
  await press("Accept");
  await expect(page.getByText("3 members imported")).toBeVisible();
  expect(readFileSync(`${exchange}/members.csv`, "utf8").trim().split("\n").slice(1)).toEqual([
    "Ann Lee,Fell,200.00,,,-31.50,FELL0001", "Ann Lee FELL0002,Fell,0.00,,,1.50,FELL0002", "Di Moss,Fell,100.00,,,30.00,FELL0005"]);
});
