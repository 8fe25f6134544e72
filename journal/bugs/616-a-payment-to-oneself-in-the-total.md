# 616. A payment to oneself counted in the day if it named a sale
**State:** fixed. **Found by** a model, testing repeats and restores on real processes.

## How it showed
A stallholder tried her till out, and the day was 6.00 with a balance of 1.00.

## Cause
The rule had an exception that no document gave.

## Fix
The exception is gone. The sale is still shown as paid.

## Tests
`a_payment_to_oneself_is_no_trade…` failed before.

## Cost
None.
