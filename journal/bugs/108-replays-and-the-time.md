# 108. Replayed frames had restarted relays spend their first airtime on asking the time
**State:** fixed.

## How it showed
In `harrow swarm --growth --cold --seeds 190`, and `--steward --cold` 40022 and 40251, the steward's desk was not ready half an hour after the whole valley had started ([13](13-forked-charter.md)).
All three have one channel, and frames that are played again late. In the first two, the ward's relays had only about 32% of their budget for parcels and acks in that half hour, of the 60% that they earned.

## Cause
The rest went on questions and answers about the time. A relay that hears a neighbour's frame at a date that it does not believe asks that neighbour by name, since the neighbour may have changed its date.
It did so before it looked whether it had heard that very frame already. Those questions are limited, but the limit allows for forty at once, and a relay that has just started earns one in seven seconds.

## Fix
- A frame that is known again is dropped before anything is learnt from its date (`hop/dating.rs`).
- An older recording cannot be told from a change of date. So a relay with under a second of airtime in hand waits two minutes before it asks a neighbour whose date it knows. Any frame at that date ends the question.

Letting a starved piece take the airtime that is kept for acks was tried as well, and the ward woke later.

## Tests
`a_frame_that_is_known_again_is_no_cause_to_ask_the_time` and `nor_is_an_older_one…` in `crates/mesh/tests/mesh/replays.rs`.
`a_desk_is_ready_half_an_hour_after_a_whole_valley…` in `crates/sim/tests/swarm.rs` was expected to fail, and now passes on all its sixteen throws of the dice. The three seeds pass.
Their fifth witness woke after 869 to 1,078 s, against 1,444 to 1,900 s.

## Cost
A relay that is short of airtime follows a neighbour's true change of date two minutes later. Questions by name go in turn, so one for another neighbour can wait as long. No format changes.

## Review
A second reader looked for a way to put a question off for good with recordings, and found none: a question keeps its time once it is queued, and a frame that is known again no longer cancels it. Both tests of the mesh fail without the fix.
