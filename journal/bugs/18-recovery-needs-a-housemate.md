# 18. A member who shared a handset could not recover without every housemate's words
**State:** fixed.

## How it showed
With Cleo's words and not Dan's, neither a blank handset nor a guest would start.

## Cause
The last step of recovery, and the start of a handset, both demanded the keys of the whole household. So did every backup.

## Fix
One member's words are enough: by the API, with *Go on without them* on the page, or with `harrow recover --alone`. Their texts in a backup open too (bug 15).
A housemate enters their words later on the same handset, as a newcomer does, and can then restore the backup for their own texts.

## Tests
`tests/browser/restoring.test.js`: "a member recovers alone…", and "on the pages too…". The first case was run again, and passes.

## Cost
Until a housemate has entered their words, texts and receipts for them wait.

## Review
A second reader recovered two housemates on two handsets, which then share one radio address, and ran them once on real processes, in one village.
Nothing was lost, doubled or wrongly acknowledged, and both balances were right. All 12 payments to and from a third member completed, some after a quarter of an hour, and 11 of 12 texts arrived before the run ended.
Between the two, no text or receipt arrived in 50 minutes, since each handset takes that address for its own. So housemates must come back to one handset, as `docs/members.md` says.
