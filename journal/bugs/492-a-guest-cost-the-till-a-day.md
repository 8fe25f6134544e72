# 492. After a guest's payment, a till left a taking out of every day
**State:** fixed. **Found by** a model, checking a record of requests.

## How it showed
9.00 that came overnight was an *earlier payment*, though no disk had been lost.

## Cause
One flag, read only at a start, stood both for "has met an order that it did not make" and for "may have lost days". It was wrong the other way too: a replacement that later met an order that it had forgotten counted forgotten takings today.

## Fix
Days may be lost whenever the disk is found to be behind another of the member's own handsets. A guest has no days.

## Tests
`a_guests_payment_costs_the_members_own_till_no_day` and `a_replacement_that_notices_a_later_rollback…`. Both fail under the old rule. A first form of the former did not, and was rewritten.

## Cost
None.
