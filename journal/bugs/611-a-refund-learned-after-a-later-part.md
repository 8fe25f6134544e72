# 611. A part that a lost handset had given back still paid towards a sale
**State:** fixed. **Found by** a model, as a wrong guess at why seed 305 of `backups_in_any_order_and_number…` failed.

## How it showed
A backup had 6.00 of a sale of 10.00, which was then refunded. After the restore, 4.00 more paid the sale.

## Cause
A refund that the till learns from the history has the tick of that moment, and so passed for a return of goods after the last part.

## Fix
Such a refund comes before any part that was paid over five minutes after its stamp.

## Tests
`a_part_that_a_lost_handset_gave_back…` failed before.

## Cost
Until the history has come, the till still shows that sale as paid.
