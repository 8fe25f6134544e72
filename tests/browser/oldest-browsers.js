// For scripts/lint, which runs it from the repository's root. It holds the pages to the oldest browsers that
// docs/members.md names, by MDN's tables of what each version has.

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import ts from "typescript";

const tables = createRequire(import.meta.url)("@mdn/browser-compat-data");

const OLDEST = { safari_ios: 16, safari: 16, chrome_android: 110, chrome: 110, firefox_android: 121, firefox: 121 };
/** The pages work without these. */
const OPTIONAL = ["Navigator.vibrate", "field-sizing", "cursor", "resize", "user-select", "d"];
const SITE = "crates/pages/site";
const INTERFACES = { ...tables.api, ...tables.javascript.builtins };

/** The first of the oldest browsers that lacks a feature. */
function lacking(feature) {
  const has = (browser) => [feature.__compat.support[browser]].flat()
    .some(({ version_added: since, flags, prefix }) => !flags && !prefix && parseFloat(String(since).replace("≤", "")) <= OLDEST[browser]);
  return feature?.__compat && Object.keys(OLDEST).find((browser) => !has(browser));
}

const faults = [];
function check(place, name, feature) {
  const browser = lacking(feature);
  if (browser && !OPTIONAL.includes(name)) faults.push(`${place}: ${browser} ${OLDEST[browser]} lacks ${name}`);
}

const program = ts.createProgram(ts.sys.readDirectory(SITE, [".js"]), { allowJs: true, target: ts.ScriptTarget.ESNext, types: [] });
const checker = program.getTypeChecker();
const isBuiltIn = (symbol) => symbol?.declarations?.some((it) => program.isSourceFileDefaultLibrary(it.getSourceFile()));

/** The name and the table's entry of the built-in thing that an expression names, if it does. */
function featureOf(node) {
  if (ts.isIdentifier(node)) return isBuiltIn(checker.getSymbolAtLocation(node)) ? [node.text, INTERFACES[node.text] ?? tables.api.Window[node.text]] : [];
  if (!ts.isPropertyAccessExpression(node)) return [];
  const [member, symbol] = [node.name.text, checker.getSymbolAtLocation(node.name)];
  const entryIn = (owner) => [`${owner}.${member}`, INTERFACES[owner]?.[member] ?? INTERFACES[owner]?.[`${member}_static`]];
  if (isBuiltIn(symbol)) {
    const owners = [node.expression.getText(), symbol.declarations[0].parent.name?.text, checker.getTypeAtLocation(node.expression).symbol?.name];
    return owners.map(entryIn).find(([, entry]) => entry) ?? [];
  }
  // A method of a value whose type is not known is at fault if nothing in the oldest browsers has one of that name.
  const isCalled = ts.isCallExpression(node.parent) && node.parent.expression === node;
  const namesakes = !symbol && isCalled ? Object.keys(INTERFACES).map(entryIn).filter(([, entry]) => entry?.__compat?.status?.experimental === false) : [];
  return namesakes.every(([, entry]) => lacking(entry)) ? namesakes[0] ?? [] : [];
}

function visit(node) {
  const file = node.getSourceFile();
  const place = `${file.fileName}:${file.getLineAndCharacterOfPosition(node.getStart()).line + 1}`;
  if (!(ts.isIdentifier(node) && node.parent.name === node)) check(place, ...featureOf(node));
  if (ts.isCallExpression(node) || ts.isNewExpression(node)) {
    const [name, feature] = featureOf(node.expression);
    const entry = ts.isNewExpression(node) ? feature?.[name] : feature;
    for (const { name: parameter } of (entry && checker.getResolvedSignature(node)?.parameters.slice(0, node.arguments?.length ?? 0)) ?? []) {
      check(place, `${name}'s ${parameter}`, entry[`${parameter}_parameter`] ?? entry[parameter]);
    }
  }
  if (ts.isRegularExpressionLiteral(node) && /\(\?<[=!]/.test(node.text)) check(place, "lookbehind", tables.javascript.regular_expressions.lookbehind_assertion);
  ts.forEachChild(node, visit);
}

program.getSourceFiles().filter(({ fileName }) => fileName.includes(SITE)).forEach(visit);

for (const file of ts.sys.readDirectory(SITE, [".css"])) {
  readFileSync(file, "utf8").split("\n").forEach((line, index) => {
    const place = `${file}:${index + 1}`;
    for (const [, property] of line.matchAll(/(?:^|[{;])\s*([a-z][a-z-]*): /g)) check(place, property, tables.css.properties[property]);
    for (const [, selector] of line.matchAll(/:([a-z-]+)/g)) check(place, `:${selector}`, tables.css.selectors[selector]);
    if (/content: [^;]* \/ /.test(line) && line.split(" content: ").length < 3) check(place, "content's spoken text: put a plain one first", tables.css.properties.content.alt_text);
  });
}

faults.forEach((fault) => console.error(fault));
process.exitCode = faults.length ? 1 : 0;
