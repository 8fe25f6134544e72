# 613. A kill parted a sale from its text
**State:** fixed. **Found by** a model, testing repeats and restores on real processes.

## How it showed
In 25 of 100 kills the till said that the customer was asked, and no text was ever sent. So it went with cancellations.

## Cause
The sale and the text were two transactions.

## Fix
The node saves the sale, in the transaction that has the text.

## Tests
`no_crash_can_part_a_request…` counts the commits, and found two before.

## Cost
None.
