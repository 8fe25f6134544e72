# 907. Following the notice of next month's dues dropped this month's

**State:** fixed.

## How it showed

A model, testing the pages, paid dues of 2.00 by standing order and followed a notice of 3.00 from March. February was never paid, held or listed.

## Cause

A later first month moved the order on, and forgot the months between.

## Fix

The order keeps the earlier sums, and pays each month at the one that held for it.

## Tests

`terms_that_begin_in_a_later_month_leave_the_months_before_as_they_were`.

## Cost

Format 17 gives an order one more field. To skip months, stop the order and set it up again.

## Review

A model, attacking the fix, found two faults in it, both mended with tests beside the first. A later change that named no month threw the earlier sums away, and so paid months that had been left out. And new terms for a later month brought a paused order's old months back.
