# 132. Adding a backup threw away a sale link that the till had acknowledged
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. A till was backed up with a certificate whose link was late, and was lost. The payer gave both to its blank replacement, which acknowledged them.
The backup was then added. The payer's note went, the sale stayed at *Cannot tell if it is paid* for good, and the answer said that nothing was lost.

## Cause
The backup's wallet takes the place of the disk's, and `add_takings` carried over only the takings that the backup lacked, with their links. A payer who has had a receipt for a link never sends it again.

## Fix
`add_takings` also carries over the link of a taking that both hold, unless the backup has one, since an order's first link stands. The link counts as heard after all that the backup holds,
and the certificate keeps its place, so it pays no sale that was opened after it came.

## Tests
`a_late_backup_that_has_a_taking_without_its_link…`, in `crates/ledger/tests/stories/lost_handsets.rs`, failed before the fix. The first case was run again on real processes.

## Cost
None in speed or format.
