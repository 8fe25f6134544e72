// A handset that has restarted may have an old disk, and must not take a second try for a new request.

import { get } from "../shared/api.js";

/** How many first tries the browser remembers in each list. */
const TRIES_MAX = 100;

/**
 * @param {string} list
 * @param {string} id
 * @returns {Promise<number>}
 */
export async function startOfFirstTry(list, id) {
  const { start } = await get("/v1/status");
  const tries = new Map(JSON.parse(localStorage[list] ?? "[]"));
  if (!tries.has(id)) localStorage[list] = JSON.stringify([...tries.set(id, start)].slice(-TRIES_MAX));
  return tries.get(id);
}
