# 453. A refund of "the rest" ended a second way after a restore
**State:** fixed: a void holds no sum, so none is shown. Found by a model, testing the API on real processes.

## How it showed
A refund with an id and no sum was released at 7.00. Repeated after a restore, it was paid, for 10.00.

## Cause
Its mark hashed the sum, which each disk works out from the refunds that it knows of.

## Fix
A refund's mark leaves out the sum, and a repeat takes the sum of the order that it finds.

A void has no sum. So a repeat that finds one works the rest out as the lost disk did: the taking, less the refunds at earlier numbers. It does not if the void says that its disk was behind, and may not have known them.

**Left open:** a repeat that is keyed in before the handset has read the void shows the new disk's sum, 10.00 for 7.00. So does one whose first try was made by a disk that was behind. It stays released, and no money moves.
Refusing every such refund until the history is read would stop new ones too. A void that carries the sum is left to try. It changes a signed order and the verifier, and would not mend the answer that is given while the repeat is pending.

## Tests
`a_refund_of_the_rest_ends_as_its_first_try_did…` failed before. So did "a refused refund of the rest keeps its sum…" in `restoring.test.js`. `a_released_refund_of_the_rest_keeps_its_sum…` is expected to fail.

## Cost
None.
