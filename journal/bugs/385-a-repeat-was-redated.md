# 385. A repeat after a restore moved a refund to today in the statement
**State:** fixed, with [bug 454](454-a-repeated-refund-in-a-second-day.md). Found by a model, testing the payer on real processes.

## How it showed
A refund of day 10 was repeated on day 12. It was then dated day 12, and `repeated` was false.

## Cause
The fix of [bug 222](222-a-repeated-id.md) caused it. The new request took the place of the dated order.

## Fix
A repeat whose first try is already listed takes that order's date, and such a refund is called repeated.

## Tests
`a_repeat_keeps_the_date_of_its_first_try`.

## Cost
None.
