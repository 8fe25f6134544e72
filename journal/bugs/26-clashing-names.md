# 26. One cheat halted a ward with two batches of one name, and a long list of locks was cut short
**State:** fixed. A clash of names no longer halts a ward, but can still hide a lock from a wiped witness.
## How it showed
Three witnesses voted on two batches with the same 24-bit name, and no witness that restarted afterwards woke. A statement whose total overflowed could be logged but not passed on, to the same effect.
An emptied witness whose peer had 320 open votes woke with 280 of them.
## Cause
A waking witness waits for the paper behind each lock that a peer lists, and the peer kept only one paper under a name. The list was cut at 280 with no sign that there was more.
## Fix
A paper whose name is taken is kept under the next free key (`Locks::key_for`). A first trial refused to vote on it, which would have let a cheat block an honest batch.
A total that overflows is not read. Locks are listed in pages, all of them before any record (`catch_up/answers.rs`).
## Tests
`crates/ledger/tests/stories/clashing_names.rs`, which has the first case, and `an_emptied_witness_takes_up_more_locks_than_one_answer_can_name` in `restarting_relays.rs`.
## Cost
A few bits in `Compare` and `Compared`, and one more question for each 280 locks.
## Review
A second reader tried clashes against waking witnesses, and found no other way to halt a ward. The case below had no test, and now has one.
## What is left
A cheat who makes two names alike can still keep a wiped witness from taking up one open lock. That witness then counts as having forgotten at that number, as `docs/protocol.md` says.
To spend twice, the cheat must also hide the certificate, and three of its signers must be wiped or lie before the number closes. Longer names would not end that, since a cheat who
keeps two peers from answering can leave the other four evenly split (bug 1). A keeper should let some hours pass between wipes in one ward.
`a_wiped_witness_tells_apart_two_locks_of_one_name` in `forgotten_votes.rs` shows it, and is expected to fail.
