# 94. A frame that left late let a radio exceed its duty budget
**State:** fixed.

## How it showed
A review of [46](46-duty-after-a-step.md) played the duty rule with one frame of 1.8 s that left ten minutes late, and then sent whenever it might. One hour held 37.6 s, against a budget of 36 s. Nine seconds late was enough to pass it.
It was not seen on real processes.

## Cause
A frame was counted from when the node decided to send it, with 6 s of slack. But a node saves before it sends, and a slow card or a stopped process can hold the frame for any time. The record then forgot it while it was still within the hour.

## Fix
If the radio says that a frame has gone over a second later than planned, that frame counts from then (`Duty::note_sent`). One frame at most is with the radio at a time.

## Tests
`crates/mesh/tests/mesh/duty.rs`: `nor_does_the_hour_after_a_frame_that_left_late` is the first case, and the property test now has late frames among its steps. `a_node_counts_a_frame_from_when_its_radio_has_sent_it` tests a whole mesh.

## Cost
None for a frame that leaves on time. A radio whose every frame is three seconds late still gets 98% of its budget (`and_so_does_one_whose_every_frame_is_late`).

## Review
A second reader found no way past it in the node, by reading. It rests on the radio: a modem or forwarder that stays silent until its driver gives up, and sends the frame later still, is counted from when it was given up.
