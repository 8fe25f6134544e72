# 137. A village's notices reached nobody while its keeper was dead
**State:** fixed, but a handset that misses all three broadcasts never has the notice.

## How it showed
A tester of the operator's tools found it on real processes. With the relay nearest to a village dead, none of 14 notices to that village arrived, though its texts and payments went by other relays.
In the simulator, notices to everyone were lost there too, unless a neighbouring relay happened to broadcast for spots of its own at the same spreading factor.

## Cause
The desk sent a village's notice only to the keepers of its spots, and a relay broadcast only to the spots that it keeps.

## Fix
After two tries at the keeper, the desk asks the other relays that each spot hears, in turn, to stand in (`crates/steward/src/desk/notices.rs`). The notice is *sent* once every spot has had its keeper or a stand-in.
A relay also broadcasts a notice to everyone at the spots whose louder relays all seem to be down (`crates/mesh/src/relay/cry.rs`).
A stand-in uses every spreading factor from the spot's usual one up, since a handset that has lost its keeper may listen at any of them.

## Tests
`a_village_whose_keeper_is_dead…`, two tests in `crates/sim/tests/steward/reach.rs`. In the tester's script, 10 of 10 village notices now arrive.

## Cost
There are two new messages, `StandIn` and `StoodIn`. A relay of an earlier version ignores the first. A stand-in spends up to about 3.5 s of airtime on a notice, where a keeper spends 0.3 s at SF7. A keeper that is only slow to answer draws a stand-in too.

## What is left
A handset that misses all three broadcasts never has the notice, and *sent* says only that a relay has taken it. A relay that restarts forgets its repeats.
To be sure, every handset would have to ack or ask, and 3,000 of them would take far more airtime than the notice. `a_handset_that_was_out_of_reach_for_two_hours…` in `reach.rs` is expected to fail.

## Review
Another tester found that a notice which was waiting for a dead keeper never went to the relay that was added in its place. It now does, and `a_notice_that_waits_for_a_dead_keeper…` in `crates/sim/tests/steward/reach.rs` failed first.
A reader then found that this held only if the added relay took all the keeper's spots. It is now given the notice if it takes any, and `and_to_one_that_takes_only_some_of_its_spots` failed first.

That tester also showed that a single broadcast was mostly lost in the 25 minutes that handsets and relays take to notice a keeper's death: 5 of 24 copies arrived.
A relay now broadcasts each notice again after 30 and 90 minutes, which triples a notice's airtime (`NOTICE_DELAYS` in `crates/steward/src/crier.rs`). In the tester's script 13 of 16 copies then arrived.
In the simulator, with a stand-in that is heard only faintly, 36 of 40 villagers have a notice to their village and 33 one to everyone. `a_notice_outlasts_the_time…` fails without the repeats.
