// @ts-check
// Starts the front that the document names. Only a member's pages are translated.

import { loadPhrases } from "./phrases.js";

const { front } = document.documentElement.dataset;

(front === "member" ? loadPhrases() : Promise.resolve()).finally(() => import(`../${front}/main.js`));
