# 691. A visitor whose keeper was dead took itself for home for as long as it kept sending (K20)
**State:** fixed. **Found by** `harrow swarm --deaths`, seed 2669, [at `b0dd128`](../dead-witnesses.md), where it still fails. Seeds 2545 and 3988 were traced there, and 728 in [41](41-never-reached.md).

## How it showed
A certified payment had not reached its payee after six hours. The payer had gone to a village whose keeper was dead. Both relays that it heard there also reach its home, so it took itself to be at home.
It gave 145 of its 147 tries to two relays near its home, which were out of earshot.

## Cause
A handset that has not heard its spot's keeper for 25 minutes looks for another spot. That count began again at every change of its *place*, which includes the spreading factor that it listens at.
Each failed try led to a hail, whose faint answer took it to SF8, and the next frame back to SF7. So it never got to 25 minutes. Each such change also made it forget which links had failed it.
Mending either, in the old tree, completed the payment by 6,700 s.

The second was mended in `6ae373c5`, so such a handset could send again. The first was still there, and **it could hardly be reached**. The stories of visitors missed it, since their visitor sends nothing.

## Fix
A keeper's silence is counted afresh only at another spot (`handset/locator.rs`).

## Tests
`nor_does_one_that_keeps_trying_to_send` in `crates/mesh/tests/mesh/finding.rs` has that seed's links. Of 24 parcels that were sent to the visitor once each, in hours three to six, on 40 seeds:

| | arrived |
|---|---|
| Before | 0 to 13, and none on 11 seeds |
| After | 12 to 20 |

## Cost
None was measured. No frame changed.

## What is left
Such a visitor still goes to and fro between the two spots, as in [82](82-wandering-handsets.md), so about one sending in three misses it. A later one arrives.
