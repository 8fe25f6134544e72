# 76. A payment that nobody cancelled was shown as released, just as one that was
**State:** fixed. The `state` is still `released`, and the cause is now given beside it.

## How it showed
In the outside check's `lost_handset_comes_back_with_a_pending_payment`, which breaks M9: *released* means that the member cancelled. The check had been changed to allow it, and the members' guide reworded.

## Cause
A handset that met another's takeover ([bug 5](05-old-disk-pays-again.md)) asked for the release of its pending requests as a member would, and kept no record of why. The page named both causes, and could not say which it was.

## Fix
The handset notes on its disk each request that it sets out to release by itself. Such a payment has `taken_over` in the API, and the page and the command line say what happened, and to pay again if the money is still owed.

## Tests
`a_payment_that_a_takeover_has_ended_is_told_from_one_that_was_cancelled` in `crates/ledger/tests/stories/lost_handsets.rs`.

## Cost
One new table on the disk (0x2b), and one new field. The notice in the feed says only `released`, and a payment that was released so by an earlier version has no `taken_over`.

## Review
A second reader took the flag away, and the test failed. The outside check still counts such a release as a breach of M9.
