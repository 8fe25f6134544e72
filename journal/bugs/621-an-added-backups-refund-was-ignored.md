# 621. An added backup's refund was ignored until the history came
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
Out of reach, a sale whose first part had been given back was shown as paid, and the day was too high.

## Cause
A refund that [600](600-a-second-backup-unpaid-a-sale.md) carried held only once the wallet knew of it.

## Fix
It holds at once, and the wallet's own record of it takes its place.

## Tests
`an_added_backups_refund_counts_at_once…` failed before. The finder's script passes.

## Cost
Until the history comes, the till's statement has that refund only in its unlisted sum.
