# 672. `since_tick` gave a recovered till's old takings as new
**State:** fixed. **Found by** a model, testing the API on real processes.

## How it showed
A program had booked 12.00. The till was recovered and took 0.30. The program's tick then listed 12.30, with a `next_tick` beyond its own, so the sign of a replaced disk never showed.

## Cause
Ticks keep up with the clock, so a new disk passes the old one's with the first taking that it fetches.

## Fix
A cursor is always the tick after one of the till's lines. One beyond `first_tick` that follows no line is another disk's, and gets an empty answer with the documented sign.
There is no room to name the disk in a tick, which takes up to 51 of JSON's 53 bits.

## Test
`a_till_lists_nothing_since_a_tick_of_a_lost_disk_and_shows_that`.

## Review
A second model found that an added backup voided this disk's own cursor, since a merge gives a taking its first tick. The merge now keeps the ticks that it vacates: `a_recovered_tills_own_tick_outlasts…`.

## Three more cases
- A second restore raised `first_tick` past a lost disk's cursor, which was then trusted. A disk now keeps every first tick that it has had, and trusts an unknown cursor only below the earliest.
- A merge kept no tick that a refund vacated, so the sign showed falsely. It now treats all lines alike.
- With a clock a day behind, a backup's wallet takes over and the blank disk's lines move past its cursors, which listed them again. A merge now voids each cursor that a line passes.

The rule is in `wallet/purse/day/cursors.rs`. `a_lost_disks_tick_lists_nothing_after_a_second_restore` was expected to fail, and passes. `till_day/cursors.rs` has a story for each case.

## Cost
A row for each restore, and for each line that a merge moves.
