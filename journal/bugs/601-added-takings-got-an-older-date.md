# 601. An added backup's takings got an older backup's date
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
With no relay in reach, backups of days 0 and 2 gave 8.00 for day 0, and nothing for day 2.

## Cause
The disk's open day went on, whatever the backup's was.

## Fix
In the merge of [600](600-a-second-backup-unpaid-a-sale.md), the open day that began later goes on, and what came before it is filed by its own date.

## Tests
`takings_keep_their_dates_though…` failed before.

## Cost
None.
