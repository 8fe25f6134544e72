# 377. An added backup brings no days to a handset that has sold or paid
**State:** fixed. **Found by** a model, testing the till's fixes.

## How it showed
13.00 that the lost handset had cashed up was counted again in the replacement's open day.

## Cause
A handset with sales or payments of its own takes none of a backup's wallet, and the day book is part of that.

## Fix
Such a handset takes the backup's takings, which rest on nothing else, and its ended days. The takings get tick 0, so they are older than all its sales. Without them the days' lines would be dropped as archived, and counted again when they came back.
Two days with no lines left are the same only if their first dates agree too, since an upgrade ends several at one moment.

## Tests
`a_backup_brings_its_days_though…` in `crates/daemon/tests/nodes/added_backups.rs` was expected to fail. New are `what_a_backup_has_cashed_up…`, and 32 seeds that add a backup to any disk.

## Cost
The takings come without their notes and sales. By reading, a line that the handset has counted and already archived, after 40 days, stays in its own day's sums as well as in the backup's.
