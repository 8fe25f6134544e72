# 97. A limit that the desk took back left the steward's own account stuck
**State:** fixed. It came with a fix to [bug 13](13-forked-charter.md), and was never released.

## How it showed
In a review. The desk changed the limit of a member of its own household, withheld that amendment, and then gave way to another desk's.
After a lower limit the account could never pay again from that handset. After a higher one, a payment that needed it stayed pending, and so did all behind it, until it was released by hand.

## Cause
The wallet goes by the desk's charter, withheld amendments included. It had signed a deed to heed the lower limit, for which no witness would ever vote, and only a certificate ends a signed order.
And it looked again at a signed payment's funds only if the charter showed that the member's limit had changed, which it no longer did.

## Fix
`crates/ledger/src/wallet/terms.rs`. At a start, which follows every taking back, the wallet drops a signed deed to heed a limit that the charter lacks. That deed moves no money and is never chained.
It is marked, as is the order that takes its place, so the two cannot split the votes. Any signed payment that the limit and the takings no longer cover is treated as one that a curb has overtaken.

## Tests
`an_account_pays_again_after_it_has_heeded_a_limit_that_was_taken_back` and `a_payment_that_needed_a_limit_that_was_taken_back…` in `crates/ledger/tests/stories/stewards_word.rs` are the two cases.

## Cost
No frame changes where nothing is taken back. Speed was not measured.

## Review
A second reader found no hole, by reading. If the charter lacks the limit because a repair lost the amendment, witnesses may have voted for the deed. The handset is then as one on an old disk, and a repair makes it read before it writes.
