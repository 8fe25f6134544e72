# 179. A wiped witness voted without a freeze that its peers held ahead of the log
**State:** fixed where three peers hold the curb. The rest is bug [213](213-one-wipe-sheds-an-early-freeze.md).

## How it showed
A model, reading the code. In a simulated sign-up day with 14 early curbs, a wiped witness had none of them an hour later.

## Cause
A waking witness needs its peers' edition, but early curbs are no part of an edition. Only the desk sends them, and its routine questions wait for airtime behind the log.

## Fix
The tag on an answer to a witness that has forgotten also covers the numbers of the early curbs on that ward's members. So it wakes only once it holds the same as some four of its peers.

Two ways to tell it sooner were tried first, on that day:

| trial | curbs held an hour later, of 14 |
|---|---|
| Ask a silent relay as urgently as if it held none | 12, and 0 when the desk's budget left it unasked |
| A wiped relay raises an alarm too | 0. It also tripled the frames of a relay whose desk is off |

Neither could have stopped a vote while the desk is off.

## Tests
`a_wiped_witness_does_not_vote_until_it_has_the_curbs_that_its_peers_hold_ahead_of_the_log`

## Cost
No airtime. A relay that is wiped while a curb is ahead of the log stays out until the desk is on, or the log has passed that curb.
