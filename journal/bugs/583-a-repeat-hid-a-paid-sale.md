# 583. A blank handset paid a sale again, if its first payment was repeated
**State:** fixed. Found by a model, testing repeated requests on real processes.

## How it showed
The repeat and a new payment for the same sale were keyed in before the history was read. Both were completed.

## Cause
An order that ended a repeated request was not held against the other pending requests.

## Fix
It is, whether the device passes it or traces it.

## Tests
`nor_if_the_client_then_repeats_the_payment_that_paid_it` was written with the fix.

## Cost
None.
