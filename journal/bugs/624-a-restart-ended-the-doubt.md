# 624. After a restart, a replacement called a paid request unpaid
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
The customer's ward was down. The unchecked till had no takings, and `may_be_paid` was false.

## Cause
[604](604-a-repeated-request-was-called-unpaid.md) went by a mark that is cleared when the account has caught up, and not when the till has.

## Fix
It also goes by the saved tick of the recovery.

## Tests
`a_replacement_that_restarts_before_it_is_checked…` failed before. The finder's script passes.

## Cost
On a handset that was ever blank or restored, unpaid requests by radio and a backup's unpaid sales say *Cannot tell* from each restart until the till is checked.
