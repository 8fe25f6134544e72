# 453. A refund of "the rest" ended a second way after a restore
**State:** fixed. Found by a model, testing the API on real processes (t9-1).

## How it showed
A refund with an id and no sum was released at 7.00. Repeated after a restore, it was paid, for 10.00.

## Cause
Its mark hashed the sum, which each disk works out from the refunds that it knows of.

## Fix
A refund's mark leaves out the sum, and a repeat takes the sum of the order that it finds. A void has none, so a repeat of one that was released shows the new disk's sum.

## Tests
`a_refund_of_the_rest_ends_as_its_first_try_did…` failed before.

## Cost
None.
