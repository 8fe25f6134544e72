# 961. A wiped relay that restarts three times does not vote for six hours

**State:** fixed.

**Found by** a model, attacking the fix of [801](801-votes-wiped-before-the-fifth.md) on real processes.

**Cause.** Peers believe three losses of a seat in a row. The name of a loss was not saved, so each restart before the seat had woken was another.

**Fix.** The name is saved with the first question that bears it (`catch_up/loss_name.rs`). An old image could bring back a name that the peers have fenced already, so whatever shows a disk to be old removes it: a mark, copied files, a revival, or a vote of its own that the seat meets.

**Tests.** `a_seat_that_is_wiped_once_and_restarts_thrice…` was expected to fail. `an_image_from_during_an_earlier_wipe…` catches a planted bug.

**Cost.** One row, and no airtime.

**Left.** An image that was taken during an earlier wipe, and is put back with no mark, used to be fenced as a wipe. It now counts as a start, as every other image with no mark does.
