# 126. A steward who entered their words soon after their own move was cut off for good
**State:** fixed, but a retired key can write to a neighbour who missed the move.

## How it showed
A tester of the core found it on real processes. The move never reached a relay, the steward could not pay, and the desk signed nothing more. The only cure was to carry the charter to a relay by hand.

## Cause
The handset took the new key once the move's number was reserved, when no relay held the move yet. Relays then refused its frames, and so could not ask it for the move.

## Fix
A relay takes frames for relays from the steward's handset without a proof, as it does a question about its own new key (`crates/mesh/src/relay/fairness.rs`). They all draw on the one share for unproved frames.
Waiting with the words until relays hold the move was rejected on paper: the first relay to hold it refuses the old key, so the desk might never hear that it does.

## Tests
`the_stewards_own_move_leaves_a_handset_that_already_has_the_new_key` in `crates/sim/tests/steward.rs` failed first. The first case was run again, and passes.

## Cost
Any member can pose as the steward's handset, and so use that share, which is as large as one member's. While they use it up, such a move waits. The desk's own share is not touched.

## Review
Another tester showed that a text under the steward's retired key rode in the same frame as a piece for a relay, and reached members who had missed the move. Of an unproved frame of the steward's handset, a relay now keeps only the pieces that are for relays. Refusing the whole frame was tried, and left the amendment waiting beside the text.
`the_stewards_handset_reaches_relays_unproved_and_nobody_else` in `crates/mesh/tests/mesh/faults.rs` failed first.
A stolen desk's notices and amendments now get through after its member's key has been moved. They bear the steward's key, which only a handover retires.

A third tester's texts under the retired key no longer crossed the valley, but still reached members in the thief's own village who had missed the move. Before this fix they had not, in five runs, and why was not traced.
They seem to go from handset to handset, where no frame has a proof, and a member who lacks the move cannot tell the key from one in use. `a_retired_key_writes_to_no_neighbour` in `faults.rs` is expected to fail.
