# 48. An outsider cut the valley for days with half a minute of faint replays
**State:** fixed. A recording that a node has not heard before still counts once.

## How it showed
Recorded frames, played faintly, made relays write their links off. A recorded question used up a relay's answers, so that a handset could not get the time. Frames that were played two minutes late held a handset to a false date.

## Cause
A relay measured a frame before it asked whether it had heard it already, and a handset never asked. A question for the time opens at any date. A handset that had one vote from a relay took that relay's true frames for noise.

## Fix
A frame or a copy that has been heard before is dropped as it is opened (`hop/dating.rs`), and so is a question whose challenge is among the last 4,096. A relay learns no new date from a frame, and drops one that is late.
A handset always follows a relay to a later date, which no recording has, so the first true frame undoes a recording.

## Tests
`crates/mesh/tests/mesh/replays.rs`, which has the first cases. `echo::a_recording_is_not_echoed_again` now sends until a payment is echoed, where it sent two and needed luck; what it demands is the same.

## Cost
Each node remembers the frames of the last 140 s, but for a handset's neighbours in a market. Not measured apart: see 40.

## What is left
Whoever plays a frame within seconds to a node that missed it is a repeater, and no node can tell: the frame's strength counts once, and 42 undoes that. A handset that has heard no relay since its start, or for 17 minutes, believes a recording up to 68 minutes old until it hears that relay.
`a_handset_that_a_recording_has_misled_recovers_when_it_hears_honest_relays` shows both halves. The cure would be for every handset to ask, and a village's questions would use up its relays' answers.

## Review
A second reader broke it where two dates coexist. With one neighbour an hour behind, a relay opened hour-old recordings of its other neighbours, took them for a change to that date, and followed them.
A relay now believes a neighbour's step back only if it is to the relay's own date, and otherwise asks (`replays::a_recording_is_not_believed_because_some_neighbour_has_its_date`). The extra questions were not counted.
The changed echo test is as strict: only the way in which it gets its recording differs.
