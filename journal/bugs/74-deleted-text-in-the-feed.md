# 74. A deleted text stayed readable in the feed, if a backup that held it had been added
**State:** fixed.

## How it showed
In the outside check's `backup_is_added_to_a_till_in_use`, which breaks T5. A blank handset was sent a text again, and was then given a backup that held it too. The member deleted it, and `/v1/feed` still had its body.

## Cause
`Store::blank` found a text's notice by the time at which it was stored. The restore keeps the backup's copy, with the earlier time, and the notice is the blank handset's.

## Fix
A body leaves the feed with the last text that has it. The time only tells apart texts whose sender, recipient and body are all the same.

## Tests
"a text that came both to a blank handset and with a late backup…" in `tests/browser/restoring.test.js`.

## Cost
None.

## Review
A second reader found nothing in the fix, by reading. The test had demanded one blank notice, and now allows a second, since the sender's backup may repeat the first text too.
It is as strict about what is promised, which is that no body is left. A limit of two notices was added.
A third reader agreed, but for one thing that the first test had shown: two notices could now have been the same text twice. The test now reads the feed before the deletion too, and demands each text once and the same notices afterwards.
