// @ts-check
// Which texts a member has read on this browser. The browser outlives the session, so it keeps only numbers of
// texts, and not whom the member has heard from: the first unread text, and the last read in each conversation after it.
// A blank or restored handset gives old numbers to new texts, so it also keeps when the latest text that it saw was stored.

/** @typedef {{ number: number, sender: string, stored_s: number }} Received */

/**
 * Marks the conversation with `opened` as read, if that is given, and gives the numbers of the unread texts.
 * @param {string} member
 * @param {Received[]} inbox
 * @param {string} [opened]
 * @returns {Set<number>}
 */
export function unreadTexts(member, inbox, opened) {
  const [firstKey, marksKey, seenKey] = [`read by ${member}`, `also read by ${member}`, `latest text seen by ${member}`];
  const seen_s = localStorage.getItem(seenKey);
  const firstNew = inbox.find(({ stored_s }) => seen_s !== null && stored_s > Number(seen_s))?.number ?? Infinity;
  const first = Math.min(Number(localStorage.getItem(firstKey)), firstNew);
  /** @type {number[]} */
  const kept = JSON.parse(localStorage.getItem(marksKey) ?? "[]");
  const marks = new Set(kept.filter((number) => number < firstNew));
  const recent = inbox.filter(({ number }) => number >= first);
  const lastRead = new Map(recent.filter(({ number, sender }) => marks.has(number) || sender === opened).map(({ number, sender }) => [sender, number]));
  const unread = recent.filter(({ number, sender }) => number > (lastRead.get(sender) ?? -1)).map(({ number }) => number);
  localStorage.setItem(firstKey, String(unread[0] ?? (inbox.at(-1)?.number ?? -1) + 1));
  localStorage.setItem(marksKey, JSON.stringify([...lastRead.values()]));
  localStorage.setItem(seenKey, String(Math.max(Number(seen_s), ...inbox.map(({ stored_s }) => stored_s))));
  return new Set(unread);
}
