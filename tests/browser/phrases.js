// For scripts/lint, which runs it from the repository's root. It holds each table of phrases to a member's pages:
// every phrase is there with the same values in it, and no other is.

import { readFileSync } from "node:fs";
import ts from "typescript";

const SITE = "crates/pages/site";
const TAGS = ["t", "rich"];

const phrases = new Set();
const counts = new Set();

function visit(node) {
  if (ts.isTaggedTemplateExpression(node) && TAGS.includes(node.tag.getText())) {
    const { text, head, templateSpans } = node.template;
    const whole = text ?? head.text + templateSpans.map((span, place) => `{${place}}${span.literal.text}`).join("");
    phrases.add(whole.replace(/^[\s·]+|\s+$/g, ""));
  }
  if (ts.isCallExpression(node) && node.expression.getText() === "plural") counts.add(`{0} ${node.arguments[1].text}s`);
  ts.forEachChild(node, visit);
}

for (const file of ["member", "shared"].flatMap((front) => ts.sys.readDirectory(`${SITE}/${front}`, [".js"]))) {
  visit(ts.createSourceFile(file, readFileSync(file, "utf8"), ts.ScriptTarget.Latest, true));
}

const valuesIn = (phrase) => String(phrase.match(/\{\d+\}/g)?.sort());

function* faultsOf(table) {
  for (const key of [...phrases, ...counts]) if (!(key in table)) yield `lacks ${JSON.stringify(key)}`;
  for (const [key, entry] of Object.entries(table)) {
    if (counts.has(key)) {
      if (!entry.other?.includes("{0}")) yield `needs the plural form "other" of ${JSON.stringify(key)}`;
    } else if (!phrases.has(key)) yield `has ${JSON.stringify(key)}, which no page uses`;
    else if (valuesIn(key) !== valuesIn(entry)) yield `has other values than ${JSON.stringify(key)}`;
  }
}

for (const file of ts.sys.readDirectory(`${SITE}/phrases`, [".js"])) {
  const { default: table } = await import(`data:text/javascript;base64,${readFileSync(file, "base64")}`);
  for (const fault of faultsOf(table)) {
    console.error(`${file} ${fault}`);
    process.exitCode = 1;
  }
}
