// @ts-check
// Saving a kept audit.

import { download } from "./api.js";

/**
 * The journal is dated by the phone's time zone, as statements are.
 * @param {string} name
 * @param {{ number?: number, month?: string, first_day?: string, last_day?: string }} [query]
 */
export const saveJournal = (name, query) => download(name, "/v1/steward/journal", { ...query, zone: Intl.DateTimeFormat().resolvedOptions().timeZone });
