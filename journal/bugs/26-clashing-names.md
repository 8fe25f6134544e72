# 26. One cheat halted a ward with two batches of one name, and a long list of locks was cut short
**State:** fixed.
## How it showed
Three witnesses voted on two batches with the same 24-bit name, and no witness that restarted afterwards woke. A statement whose total overflowed could be logged but not passed on, to the same effect.
An emptied witness whose peer had 320 open votes woke with 280 of them. And a clash hid a lock from a wiped witness, so that three wipes in turn got a second order certified.
## Cause
A waking witness waits for the paper behind each lock that a peer lists, and the peer kept only one paper under a name. The list was cut at 280 with no sign that there was more.
## Fix
A paper whose name is taken is kept under the next free key (`Locks::key_for`). A first trial refused to vote on it, which would have let a cheat block an honest batch.
A total that overflows is not read. Locks are listed in pages, all of them before any record (`catch_up/answers.rs`).
A wiped witness no longer relies on names. Its peers also state their locks in full, and it keeps to any that it got no paper for, as a *doubt* ([bug 1](01-forgetful-wards.md)).
Longer or salted names were not enough, since a cheat who keeps two peers from answering can leave the other four evenly split.
## Tests
`crates/ledger/tests/stories/clashing_names.rs`, which has the first case, and `an_emptied_witness_takes_up_more_locks_than_one_answer_can_name` in `restarting_relays.rs`.
`a_wiped_witness_tells_apart_two_locks_of_one_name` is in `forgotten_votes.rs`.
## Cost
A few bits in `Compare` and `Compared`, and one more question for each 280 locks. Bug 1 has the cost of doubts.
## Review
A second reader tried clashes against waking witnesses, and found no other way to halt a ward.
A third tested pledges that fill several parcels, and mended two faults in doubts ([bug 1](01-forgetful-wards.md#review)).
