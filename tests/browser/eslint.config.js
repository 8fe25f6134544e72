// For scripts/lint, which runs it from the repository's root.

import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { languageOptions: { globals: globals.browser }, rules: { "no-unused-vars": ["error", { argsIgnorePattern: "^_" }] } },
  // The syntax of the oldest browsers. oldest-browsers.js checks the rest.
  { files: ["crates/pages/site/**"], languageOptions: { ecmaVersion: 2022 } },
  { files: ["tests/browser/**"], languageOptions: { globals: globals.node }, rules: { "no-empty-pattern": ["error", { allowObjectPatternsAsParameters: true }] } },
];
