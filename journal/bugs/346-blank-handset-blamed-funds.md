# 346. A blank handset that heard no witness said that it waited for funds
**State:** fixed. Found by a model, testing payments on real processes.

## How it showed
With five witnesses down, a payment well within the limit showed `waiting: funds`.

## Cause
A blank purse reads the history first and has no attempt, so the list fell through to its last case.

## Fix
It says `witnesses`.

## Tests
`a_blank_handset_that_hears_no_witness_does_not_blame_its_funds`.
