# 602. `since_tick` gave an added backup's payments at every call
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
On a replacement whose clock was two days behind, 7.00 was new at each poll.

## Cause
The backup's days kept ticks that were above the disk's next.

## Fix
The merge of [600](600-a-second-backup-unpaid-a-sale.md) puts them below the disk's later events.

## Tests
`a_backup_is_no_news_to_one…` failed before.

## Cost
None.
