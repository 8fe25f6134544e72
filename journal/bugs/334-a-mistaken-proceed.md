# 334. A mistaken `proceed` forks the charter
**State:** partly fixed. Found by a model, reading the manual.

## How it showed
In the simulator, a blank desk was told to proceed five minutes after its start, while it was still fetching 300 amendments. It signed under a used number.

## Cause
`proceed` outweighed even relays that had said they held more.

## Fix
Three seats of one ward that report a later edition now outweigh it. Two may lie. What they hold can be fetched, so the wait ends.

## Tests
In `crates/sim/tests/steward/office.rs`: `a_desk_that_is_told_to_proceed…`. `nor_over_one_that_only_relays_beyond_a_cut_hold` is expected to fail.

## Cost
A desk that is on the shorter side of a fork signs nothing until it is given the other side's charter.

## What is left
The charter still forks if the desk has not heard from those who hold the amendment: they are cut off, or have not had time to answer. A restored desk also releases what it withholds at once.
A ward that is cut off is as silent as one that is dead, and the dead can be replaced only by signing. So no rule of waiting can end that case. It would take a way to merge forks.
