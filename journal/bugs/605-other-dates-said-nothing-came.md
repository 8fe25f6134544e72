# 605. A till that could not know said that a date had no takings
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
Yesterday was 0.00 with no warning, at a guest and at a blank handset with no relay in reach.

## Cause
The warning needed the date of the recovery, which is saved only once a relay has given it.

## Fix
A guest, and a replacement that is not yet checked, may lack any day.

## Tests
`neither_a_guest_nor_an_unchecked_replacement…` failed before. `a_date_with_no_day_may_be_short…` failed under a first fix, which covered only a till with no ended day.

## Cost
None.
