# 600. A second backup left a paid sale unpaid
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
An older backup was restored, and a newer added. A sale that waited in one and was paid in the other stayed at *Not paid yet*. Another tester found that a handset which had paid once got a backup's takings without their notes.

## Cause
Two procedures added a backup. A blank handset took its whole till. Any other took its takings with tick 0, and no links or sales ([377](377-an-added-backup-brings-no-days.md)).

## Fix
One merge serves both (`wallet/purse/day/merging.rs`). The till has all that either disk knew, and of what both knew the first record stands. Only the wallet still comes whole from one disk.

- The disk that keeps its wallet keeps its ticks. The other's are fitted between them, by the dates by radio where the clocks disagree (`timeline.rs`).
- Sales are merged by id, and a cancellation on either disk stands unless the other saw the sale paid in time. Two disks can each have given out one number, so a payment is for the last sale with that number that was open when it came.
- A refund is another request or number in each wallet. So what a backup noted of it is carried under its terms, and holds once this wallet knows of the refund.

## Tests
`till_day/backups.rs`. `a_sale_that_waits_in_one_backup…`, `two_disks_sales_with_one_number…` and all 48 seeds of `backups_in_any_order_and_number…` failed before. That test trades on a chain of handsets with wrong clocks, and restores their backups in four orders.
Run on 400 seeds, it found [610](610-a-restore-changed-late-bookings.md), and that a refund which was learned late went into the wrong day.
In seed 305 a clock that was behind had left no room between two ticks, so a part and a refund shared one. Dates now order such events.
`and_the_note_of_a_taking_that_stood_as_its_own_link` is the case that `a_late_backup_that_has_a_taking…` had been moved off.

## Cost
A new table, for carried refunds. A sale's tick now follows the clock, as a taking's does. Nothing on the air.

## Not merged
An id that names a different sale on each disk stays with the handset's. A backup's sale is left out if the handset has archived its taking.
