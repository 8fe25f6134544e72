# 581. A restored till refunded 13.00 of a taking of 10.00
**State:** fixed. Found by a model, testing repeated requests on real processes.

## How it showed
A refund of 3.00 was keyed in on a backup, and a forgotten refund of the whole was then repeated. Both were completed.

## Cause
The bound was checked only at keying in. The repeat then took the larger sum of its first try, whose order no longer counted as another disk's.

## Fix
Before anything is signed, and at a confirmation, a pending refund is held against the others that are paid or in line. One that would pass the taking is held, and can only be released.

## Tests
`refunds_do_not_pass_the_taking_once_a_repeat…` failed before. So did `nor_do_two_that_would_each_fit…` under the first fix, which counted only those that were paid.

## Cost
None.
