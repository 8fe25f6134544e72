// @ts-check
// Which texts a member has read on this browser. The browser outlives the session, so it keeps only numbers of
// texts, and not whom the member has heard from: the first unread text, and the last read in each conversation after it.

/** @typedef {{ number: number, sender: string }} Received */

/**
 * Marks the conversation with `opened` as read, if that is given, and gives the numbers of the unread texts.
 * @param {string} member
 * @param {Received[]} inbox
 * @param {string} [opened]
 * @returns {Set<number>}
 */
export function unreadTexts(member, inbox, opened) {
  const [firstKey, marksKey] = [`read by ${member}`, `also read by ${member}`];
  const first = Number(localStorage.getItem(firstKey));
  /** @type {Set<number>} */
  const marks = new Set(JSON.parse(localStorage.getItem(marksKey) ?? "[]"));
  const recent = inbox.filter(({ number }) => number >= first);
  const lastRead = new Map(recent.filter(({ number, sender }) => marks.has(number) || sender === opened).map(({ number, sender }) => [sender, number]));
  const unread = recent.filter(({ number, sender }) => number > (lastRead.get(sender) ?? -1)).map(({ number }) => number);
  localStorage.setItem(firstKey, String(unread[0] ?? (inbox.at(-1)?.number ?? -1) + 1));
  localStorage.setItem(marksKey, JSON.stringify([...lastRead.values()]));
  return new Set(unread);
}
