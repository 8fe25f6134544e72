# 126. A steward who entered their words soon after their own move was cut off for good
**State:** fixed, but a retired key can write its first texts to a neighbour who missed the move.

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
They go from handset to handset, where no frame has a proof, and the reader checks a text only against its own charter. In the simulator such a neighbour took five texts of five, over three hours.

A relay that hears a handset send a text from a household with a retired key now tells the reader its edition, and the reader fetches the move (`warn_of_move` in `crates/steward/src/crier.rs`).
The neighbour then takes only the first of the five: `a_relay_that_hears_a_moved_member_write…` in `crates/sim/tests/steward/reach.rs` failed first.
In the tester's script on real processes the neighbour took two texts of twelve in one run and none in another, and then had the move. Sending the warning only from an idle relay was tried first, and let four and five through.
A relay cannot tell which key sealed a text, so the rightful owner's readers are warned too: one short frame and its answer a day, for each reader and each relay in earshot. A relay sends at most six an hour, after a first eight.

A reader of the code found that a replaced or added relay took the whole of an unproved frame if one piece was for itself, so a text could ride beside a question. It too now keeps only the pieces that are for relays.
`a_relay_with_a_new_key_takes_an_unproved_question…` in `faults.rs` failed first.

## What is left
The texts that arrive before the reader has fetched the move are taken. That lasts for as long as no relay hears the two, or while the thief uses up the warnings or forges the reader's answer.
No rule at the reader can prevent it: a handset that missed the move has seen just what it would have seen had there been none. It could only hold every text until a relay had confirmed its edition.
That would stop texts between neighbours whenever their relay is down, and cost the relays a question and an answer for each text that now costs them nothing. And that relay may lack the move too.
`a_retired_key_writes_to_no_neighbour` in `reach.rs` is expected to fail. It replaces a test of that name in the mesh, which holds no keys for texts and so could never have passed.
