# 242. A refund that was pending at End the day was in no day (TI1, RE1)
**State:** fixed. **Found by** a model, testing the till.

## How it showed
Two days netted 10.00 for 6.00. `since_tick` also gave the whole day's `refunded`.

## Cause
A refund belonged to the day in which it was keyed in, and counted only once it had moved.

## Fix
A day book (`wallet/purse/day/`). A refund gets a tick when it moves. A day is saved with its lines, and the open day is whatever no ended day lists.

## Tests
`a_refund_that_is_pending_as_the_day_ends…` and the seeded `every_payment_and_refund_is_in_one_day…`, in `till_day/books.rs`. They need the day book's calls, so the failure before was seen only by the finder's script. That script passes now.

## Cost
Three new tables, and about 20 bytes for each line until its certificate is archived. No saved type changed. At the upgrade, earlier days are drawn up by date, since 0.4.0 did not keep where they ended.

## Rejected
Saving only each day's range of ticks. Whether a late taking counts can change afterwards, and ticks mean nothing across two disks.
