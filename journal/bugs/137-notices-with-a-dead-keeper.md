# 137. A village's notices reached nobody while its keeper was dead
**State:** fixed.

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
A broadcast can be lost, and nothing repeats it. With the keeper alive the tester's handsets had 21 of 24, and in the simulator one on a faint link has 5 to 8 of 10. `docs/steward.md` now says so.
A notice to everyone can miss the village in the first 25 minutes after its keeper's death, or for longer if the next relay is out of that one's earshot and has had no word that it is gone.
So can one to a village, if the stand-in is heard only above SF7: 5 of 24 copies arrived in a tester's runs, and about half just after the keeper's return. *Sent* says only that a relay has taken it.

## Review
Another tester found that a notice which was waiting for a dead keeper never went to the relay that was added in its place. It now does, and `a_notice_that_waits_for_a_dead_keeper…` in `crates/sim/tests/steward/reach.rs` failed first.
