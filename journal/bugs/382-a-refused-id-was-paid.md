# 382. A refused id was paid when it was repeated after a restore
**State:** fixed. Found by a model, testing the payer on real processes.

## How it showed
Eve was refused, got funds, and paid under a new id. After a restore the first id was paid too.

## Cause
A refusal on the spot left nothing in the history.

## Fix
A request that may be a repeat is refused only by a certified void. A refusal that 0.4.0 made on the spot has left nothing to find, and nor does one with `start`, whose repeat gets 409.

## Tests
`a_repeat_of_a_payment_that_was_refused_is_not_paid…` failed before.

## Cost
One order for each such refusal. The first answer is *pending*.
