# 277. The words did not bring back a steward's key
**State:** fixed.

## How it showed
A model, testing the operator's tools, used a slip that was made under an earlier key of the steward, and lost the handset.

## Cause
The seed has the count of stewards at the slip's making, and recovery tried only today's.

## Fix
It tries every count.

## Tests
`the_words_bring_back_a_key_that_was_offered_under_an_earlier_steward`, in `charter/tests/stewardship.rs`.

## Cost
None.
