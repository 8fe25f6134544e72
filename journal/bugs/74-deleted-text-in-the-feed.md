# 74. A deleted text stayed readable in the feed, if a backup that held it had been added
**State:** open. No fix has been tried.

## How it showed
In the outside check's `backup_is_added_to_a_till_in_use`, which breaks T5. A blank handset was sent a text again, and was then given a backup that held it too. The member deleted it, and `/v1/feed` still had its body.

## Cause
`Store::blank` finds a text's notice by the time at which it was stored. The restore keeps the backup's copy, with the earlier time, and the notice is the blank handset's.

## Tests
"a text that came both to a blank handset and with a late backup…" in `tests/browser/restoring.test.js` is expected to fail.

## Cost
None.

## What is left
All of it. Only that member, unlocked, or whoever reads the disk can see the body. Giving the backup at the time of the recovery avoids it.
