# 490. A restored till took a refund of days ago off today's total
**State:** fixed. **Found by** a model, testing restores.

## How it showed
15.00 that a lost day had cashed up came off the total two days later, with no warning. [Bug 454](454-a-repeated-refund-in-a-second-day.md) was the same for a repeated refund.

## Cause
A refund was ticked when the till noticed it, and counted if its taking was. Only takings were held against the date from which the book is whole.

## Fix
One rule for both, `may_be_in_lost_day`. A refund keeps the date of its stamp unless this run saw it move. That covers one that was pending in the backup. A repeat takes over the ticks of its first try, so two refunds of one sum do not change places.

## Tests
`a_refund_that_a_lost_day_has_counted…`, seen to fail. The seeded test in `till_day/books.rs` missed it, since each disk's own book added up. It now also demands that no disk counts a line on a later date than any disk has listed it.
Before the fix that failed seeds 4, 10, 44 and 46 of the old 48, and 54 and 66 of 32 new ones with repeats and upgrades. The seeds run in parallel, and the old ones play the same steps as before.

## Cost
A date on the disk for such a refund.
