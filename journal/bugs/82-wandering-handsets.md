# 82. Handsets whose keeper was dead moved to and fro for ever, and word of their moves jammed the relay that was left
**State:** fixed.

## How it showed
In `market-day-outage --seed 2 --valley 6`, the one relay left in a village had 5,600 pieces waiting at hour 35, while the valley's relays used 22% of their airtime. Word of moves, which goes ahead
of texts, took 21% of that relay from hour 14 to 26. Nobody was moving: some handsets told of over 70 moves between the same two spots.

## Cause
A handset that has not heard its spot's keeper for 25 minutes looks for a spot that fits better ([41](41-never-reached.md)). With the keeper dead it finds one whose own keeper it hears too seldom,
and 25 minutes later home is the better fit again.

## Fix
Each move that silence has prompted doubles the silence that it takes to leave home or a market, up to about 7 hours. Hearing the keeper at home ends that. At any other spot it is still 25 minutes, so the handset
spends most of its time where it most likely is.

## Tests
`a_handset_whose_keeper_is_dead_does_not_go_to_and_fro_for_ever` in `crates/mesh/tests/mesh/finding.rs`, in which it told of 36 to 43 moves a day. [58](58-jams.md) has the outage played again.

## Cost
One who leaves a home whose keeper is dead, for a spot where nothing that it hears gives the move away, is found after up to 7 hours and not 25 minutes. That was not measured.
