# 244. Adding a backup put an ended day back into Today (RE2)
**State:** fixed. **Found by** a model, checking clients' records.

## How it showed
*Today* went from 0.30 to 10.30.

## Cause
The merge dropped both disks' days, and began again at midnight.

## Fix
Both books are kept, and the open day that began later goes on. A refund is named by its taking, its sum and its count among equals, so it is the same line on every disk.

## Tests
`a_backup_that_is_added_late_reopens_no_day` and the seeded test in `till_day/books.rs`. The finder's script passes.

## Cost
None on the air. If both disks have ended a day that counts one payment, the later day loses it: one of the two rules must give.
