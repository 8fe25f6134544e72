# 76. A payment that nobody cancelled was shown as released, just as one that was
**State:** open. It is the price of mending [5](05-old-disk-pays-again.md), and no fix has been tried.

## How it showed
In the outside check's `lost_handset_comes_back_with_a_pending_payment`, which breaks M9: *released* means that the member cancelled. The check had been changed to allow it, and the members' guide reworded.

## Cause
A handset that meets another's takeover asks for the release of its pending requests as a member would, and keeps no record of why. The page names both causes, and cannot say which it was.

## Tests
`a_payment_that_a_takeover_has_ended_is_told_from_one_that_was_cancelled` in `crates/ledger/tests/stories/lost_handsets.rs` is expected to fail.

## Cost
None.

## What is left
All of it. It is right that the payment is not made, and it is true that no money moved. But a member, or a program, is not told that a payment which they still want was dropped for them.
After switching on a handset that had been replaced, look for released payments. A cure would keep the cause, and show it as a field and in words of its own.
