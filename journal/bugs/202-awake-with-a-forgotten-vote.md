# 202. A witness that was awake went on voting after it had met a vote that it had forgotten
**State:** fixed. The fix caused bug [210](210-a-revived-ward-halted-again.md), since when such a witness only wakes again, and the cost below is less.

A model found it by reading. Five relays woke on old disks, were shown one of two payments that they had signed, and then certified the other's number again.

**Cause.** `check_memory` looked only while the witness was waking.

**Fix.** It looks always (`catch_up/old_disks.rs`). A seat saves when it last woke from a known loss, and takes no warning from an older vote.

**Test.** `witnesses_that_are_awake_stop_voting_when_they_meet_a_vote_that_they_have_forgotten`, which failed first.

**Cost.** One row. Five such relays halt their ward until it is revived, where they used to go on. A ward that 0.4.0 revived has no such row, so a missed certificate that turns up later can halt it again.
