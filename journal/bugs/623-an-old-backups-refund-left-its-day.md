# 623. A refund in 0.4.0's backup left its day
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
The backup was added after a recovery. Yesterday had nothing refunded, and today had an earlier refund.

## Cause
That release saved no ticks for refunds, so the merge of [600](600-a-second-backup-unpaid-a-sale.md) saw none.

## Fix
A refund with no ticks goes by its date in the merge, as it does at a start.

## Tests
`a_refund_in_an_earlier_releases_backup…` failed before. The finder's script passes.

## Cost
None.
