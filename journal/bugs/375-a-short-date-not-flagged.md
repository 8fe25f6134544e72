# 375. After a restore, a date was short and did not say so
**State:** fixed. **Found by** a model, testing the till's fixes.

## How it showed
The backup had one ended day of that date. A later 20.00 came back as an earlier payment, and the date showed 1.00 with no doubt.

## Cause
A date before the recovery was doubted only if it had no day at all.

## Fix
It is also doubted if a day from that date on has earlier payments, or may itself be short.

## Tests
`a_date_that_has_a_day_may_be_short…` in `crates/daemon/tests/nodes/till.rs`.

## Cost
After a restore that lost takings, whole dates before the backup also say that they may be short. The till does not keep the backup's date.
