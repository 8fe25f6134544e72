// For scripts/lint, which runs it from the repository's root. It holds each table of phrases to a member's pages:
// every phrase is there with the same values in it, and no other is. It holds each table of the handset's
// sentences to the handset's code, so that none is reworded without its translations.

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

/** Each string of the handset's code that could be a sentence, as a pattern for what a page makes of it. */
const sentences = ts.sys.readDirectory("crates", [".rs"], undefined, ["*/src"]).flatMap((file) => {
  const code = readFileSync(file, "utf8").replace(/^\s*\/\/.*|'"'|\\\n\s*/gm, "");
  return [...code.matchAll(/"((?:[^"\\]|\\.)*)"/g)].map(([, text]) => text
    .replaceAll('\\"', '"')
    .replace(/,? or (with|run|from) `harrow [^`]*`/g, "")
    .replace(/^([a-z_]+|\{\w*\}|line \{\w*\}): (?!(\{[^{}]*\})+$)/, "")
    .split(/\{[^{}]*\}/));
});

/** Whether the code can say this. A key may spell out what the code fills in, for up to half of its length. */
function isSaid(key) {
  const escaped = (part) => part.replace(/[$(-+.?[-^{-}]/g, "\\$&");
  return sentences.some((parts) => 2 * parts.join("").length >= key.replace(/\{\d+\}/g, "").length && new RegExp(`^${parts.map(escaped).join(".*")}$`).test(key));
}

function* faultsOfSaid(table, keys) {
  for (const key of keys) {
    if (!(key in table)) yield `lacks ${JSON.stringify(key)}`;
    else if (!isSaid(key)) yield `has ${JSON.stringify(key)}, which the handset does not say`;
    else if (valuesIn(key) !== valuesIn(table[key])) yield `has other values than ${JSON.stringify(key)}`;
  }
}

const tablesIn = (folder) => Promise.all(ts.sys.readDirectory(folder, [".js"], undefined, ["*"]).map(async (file) => (
  [file, (await import(`data:text/javascript;base64,${readFileSync(file, "base64")}`)).default])));

function report(file, faults) {
  for (const fault of faults) {
    console.error(`${file} ${fault}`);
    process.exitCode = 1;
  }
}

for (const [file, table] of await tablesIn(`${SITE}/phrases`)) report(file, faultsOf(table));
const said = await tablesIn(`${SITE}/phrases/handset`);
const keys = new Set(said.flatMap(([, table]) => Object.keys(table)));
for (const [file, table] of said) report(file, faultsOfSaid(table, keys));
