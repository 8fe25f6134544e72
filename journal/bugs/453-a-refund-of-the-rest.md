# 453. A refund of "the rest" ended a second way after a restore
**State:** partly fixed. Found by a model, testing the API on real processes.

## How it showed
A refund with an id and no sum was released at 7.00. Repeated after a restore, it was paid, for 10.00.

## Cause
Its mark hashed the sum, which each disk works out from the refunds that it knows of.

## Fix
A refund's mark leaves out the sum, and a repeat takes the sum of the order that it finds.

**Left open:** a void has no sum, so a repeat of one that was released shows the new disk's: 10.00 for 7.00. It stays released, and no money moves. The fix to try is to have the void of a refund carry the sum, which changes a signed order.

## Tests
`a_refund_of_the_rest_ends_as_its_first_try_did…` failed before. `a_released_refund_of_the_rest_keeps_its_sum…` is expected to fail.

## Cost
None.
