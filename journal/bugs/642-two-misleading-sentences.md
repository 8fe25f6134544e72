# 642. Two sentences misled
**State:** fixed. **Found by** a model, testing the desk and backups.

## How it showed
A replaced relay with no seat was *in force, held by 0 of 7 witnesses*. A member's own backup from before a move was called another household's, with no word of the cure.

## Cause
No ward waits for such a relay. A handset keeps former keys only until it restarts.

## Fix
The count is left out there. The refusal says to enter the words again.

## Tests
`a_change_that_no_witness_need_hold_gives_no_count`, written with the fix. The refusal's new sentence has no test.

## Cost
None.
