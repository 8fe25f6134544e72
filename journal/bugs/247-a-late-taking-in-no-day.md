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
What remains is expected to fail in `a_replacement_till_counts_a_payment…` and `a_till_whose_rollback_goes_unnoticed…`.

## Cost
A till whose rollback nobody notices counts the forgotten days' takings today, as *paid earlier*. A replacement that has just started still leaves out a payment by name whose stamp is over five minutes ahead.
