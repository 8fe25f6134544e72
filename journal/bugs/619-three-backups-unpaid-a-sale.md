# 619. Three backups left a paid sale unpaid, if the clock was behind
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
The till held a taking with the sale's tag and price, and said *Not paid yet*.

## Cause
The merge of [600](600-a-second-backup-unpaid-a-sale.md) had left a sale and the taking at one tick. The next sale belonged between them, and was put after both.

## Fix
An event is never put after the one that it precedes.

## Tests
`sales_that_find_no_room_among_the_ticks…` failed before. The finder's script passes.

## Cost
None.
