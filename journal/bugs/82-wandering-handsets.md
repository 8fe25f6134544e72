# 82. Handsets whose keeper was dead moved to and fro for ever, and word of their moves jammed the relay that was left
**State:** fixed.

## How it showed
In `market-day-outage --seed 2 --valley 6`, the one relay left in a village had 5,600 pieces waiting at hour 35, while the valley's relays used 22% of their airtime. Word of moves, which goes ahead
of texts, took 21% of that relay from hour 14 to 26. Nobody was moving: some handsets told of over 70 moves between the same two spots.

## Cause
A handset that has not heard its spot's keeper for 25 minutes looks for a spot that fits better ([41](41-never-reached.md)). With the keeper dead it finds one whose own keeper it hears too seldom,
and 25 minutes later home is the better fit again.

## Fix
Each move that silence has prompted doubles the silence that it takes to leave home or a market, up to about 7 hours, provided that relays have said in the last two and a half hours that its keeper is gone. Hearing the keeper at home ends that. At any other spot it is still 25 minutes, so the handset
spends most of its time where it most likely is.

## Tests
`a_handset_whose_keeper_is_dead_does_not_go_to_and_fro_for_ever` in `crates/mesh/tests/mesh/finding.rs`, in which it told of 36 to 43 moves a day. [58](58-jams.md) has the outage played again.

## Cost
One who leaves a home whose keeper is dead, for a spot where nothing that it hears gives the move away, is found after up to 7 hours and not 25 minutes. That was not measured.
Idle relays now and then say wrongly that a neighbour is gone, so a visitor like the one below still missed 19 of 400 texts that were sent only once, against 1 with no backoff.

## Review
The first fix doubled the silence whether or not the keeper was dead. A visitor to a village whose keeper was dead then took itself for home for 7 hours at a time, where its own keeper was up and could not reach it.
It missed 67 of 100 texts, and in `harrow swarm --deaths --rivals --seeds 7013` a sale link never came. The doubling now needs word that the keeper is gone.
`a_visitor_whose_keeper_is_dead_does_not_take_itself_for_home_for_hours` in `finding.rs` shows it. The handset at home tells of about 9 moves a day. The outage was not played again after this change.

A later reader found nothing new, by reading. Word that the keeper is gone, true or forged, keeps the longer silence for two and a half hours at most after it was last heard.
