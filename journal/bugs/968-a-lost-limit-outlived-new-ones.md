# 968. A lost limit's hold outlived new limits, and its thaw refused the waiting payment

**State:** partly fixed.

**Found by** a model, testing the fix of [963](963-a-lost-curb-was-forgotten.md) on real processes.

**How it showed.** A desk was lost with two undecided limits of one member's, behind other changes. The steward made the lower one again, and later raised it. Both were in force, yet a payment of 1.00 stayed pending. A thaw then had it refused as `frozen`, though nobody had frozen the member.

**Cause.** `Hold::after` was a number of the lost queue, beyond the new log. Only a thaw filled the log up to it, and did so with true freezes.

**Fix.** Ahead of any change that `Hold::is_ended_by`, the desk fills the log with lapses, up to the highest number that three witnesses report. A lapse forbids nothing and ends no hold, so the account stays held until the steward's own change. A change that is refused fills nothing.
The charter takes no thaw of an account that is not frozen. If only limits are held, the desk lowers the limit by 0.01 and restores it, which forbids no more than the lost limit did. Raising it first would have lent money that the steward never offered.

**Tests.** `a_new_limit_ends_the_hold_of_a_lost_one…`, `a_thaw_ends_the_hold_of_a_lost_limit…` and `a_limit_that_ends_the_hold_of_a_lost_one_leaves_that_of_a_lost_freeze`.

**Cost.** One empty amendment for each lost number, and nothing where no curb was lost. No frame or stored format changes.

**Left.** The thaw of a lost freeze, move or leaving still takes one freeze, which refuses what waits: `a_thaw_ends_the_hold_of_a_lost_freeze…` is expected to fail. The cure is a charter that takes a thaw of any account. Older nodes would refuse such a log, so it needs a new charter format. That would also do away with the step of 0.01, which can refuse a payment that needs the last of the credit.
As before, nothing is filled for a hold that fewer than three witnesses report.
