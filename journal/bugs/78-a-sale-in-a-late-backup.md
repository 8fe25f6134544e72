# 78. A paid sale stayed unpaid, when its backup was added on a handset whose clock was behind
**State:** fixed.

## How it showed
In the outside check's `backup_is_added_to_a_till_in_use`, which breaks S2. A till was lost with a sale open. A blank handset whose clock was two hours behind took the payment, and was then given the backup.
The sale was shown as waiting, beside a taking that paid no sale. With a right clock, or with the backup given first, it was shown as paid.

## Cause
A till's ticks keep up with its clock. `add_takings` moved a taking's `arrived` and its link's `certified` after the backup's last tick, and left the link's `heard` as it was. A link that was heard before a sale was opened cannot name it.

## Fix
The link's `heard` moves with the rest.

## Tests
`a_sale_in_a_late_backup_is_paid_though_the_blank_handsets_clock_was_behind` in `crates/ledger/tests/stories/lost_handsets.rs`. The outside check's story was run again.

## Cost
None.

## Review
A second reader left `heard` as it was, and the test failed. Nothing else was found.
