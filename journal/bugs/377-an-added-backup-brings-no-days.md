# 377. An added backup brings no days to a handset that has sold or paid
**State:** open. **Found by** a model, testing the till's fixes.

## How it showed
13.00 that the lost handset had cashed up was counted again in the replacement's open day.

## Cause
A handset with sales or payments of its own takes none of a backup's wallet, and the day book is part of that.

## Fix
None was tried. The backup's days would have to be merged without the takings and requests that their lines name.

## Tests
`a_backup_brings_its_days_though…` in `crates/daemon/tests/nodes/added_backups.rs` is expected to fail.
