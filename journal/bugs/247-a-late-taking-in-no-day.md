# 247. A payment made while the till was off, or under a wrong clock, was in no day's total (K11)
**State:** fixed. **Found by** a model, reading the code and the journal.

## How it showed
One from last night was an *earlier payment* this morning, though no day had counted it.

## Cause
After any start the till went by the stamp, in case its disk had forgotten a day.

## Fix
Only a till that knows of a lost disk or another handset does so, and only for stamps before the date when it learned that. What it leaves out is summed as `earlier`, so the days add up.

## Tests
`a_payment_that_was_made_last_night…` and the seeded test in `till_day/books.rs`.
`a_replacement_till_counts_a_payment…` passes since any stamp of the date on which a taking came counts. `a_till_whose_rollback_goes_unnoticed…` passes since a till that has rung up sales signs a void as its day ends.

## Cost
That is one order a day for each stall. A member with no sales signs none, and if nobody notices their disk's rollback it counts the forgotten days' takings today, as *paid earlier*. A replacement that has just started still leaves out a payment by name that is falsely stamped with a later date, since an old one may be.

## Why no rule mends an unnoticed rollback
Take two histories. In one the till is switched off on Monday, Ann pays it, and her handset dies. In the other it stays on, takes her payment and is cashed up, her handset dies, and Monday morning's image is put back.
On Tuesday the disk is the same, and so is all that the witnesses hold, since a receipt goes only to the payer. The first needs the taking in a total that is yet to be cashed up, and the second forbids that.
So the till counts it, and marks it *paid earlier*. Its own days still add up. Only an order at each end of a day would part the two, which is a certificate a day for every member who is paid.
A till that has made any order since the image does notice: [bug 492](492-a-guest-cost-the-till-a-day.md).
