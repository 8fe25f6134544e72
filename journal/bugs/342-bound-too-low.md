# 342. An open taking that the till held could hide a certified one that it lacked
**State:** fixed. Found by a model, reading the checks.

## How it showed
Only in a scripted case. Five seats have certified 5.00 that the till lacks, and one has a vote for another 5.00 that it holds.

## Cause
The bound took off all that the till held, and added only the open payments that it lacked. So it came to nothing.

## Fix
`most_unseen` adds every open payment of the quorum, held or not.

## Tests
`an_open_taking_that_the_till_holds_hides_no_certified_one_that_it_lacks`.

## Cost
The bound is looser while seats' open sets overlap.
