# 656. The swarm's seed 17: three seats gave no report, and an account never paid again
**State:** not reproduced, and not shown to be mended. **Found by** `harrow swarm --steward --seeds 17`, with stand-in signatures, on three of seven earlier forms of [413](413-forged-word-of-a-jam.md)'s commit.

## How it showed
Four payments of one member stayed pending to the end, with all seven seats awake for the last ten hours.

## Cause
It is not attestation, which changed only the luck. A lying seat was wiped and replaced, and then the whole valley lost power. Afterwards three seats held a vote for the member's chain of three orders.
Each of the last rounds got reports from only those three and the new seat, and 40 rounds were opened. Two of the last eight answers to a comparison listed that vote as untraced, so [a doubt](430-a-restored-witness-kept-no-doubts.md) most likely kept the other seats silent.

## What is left
The seed passes on the three later forms that were played, which have `27806802`, and on today's code with real signatures. That commit mended a doubt of a chained vote that halted its payer. It is not shown that this was that very case.

## Tests
`a_chain_with_three_votes_does_not_halt_its_payer_after_a_wipe_and_a_power_cut` stages what the trace showed, in 12 forms: three or four voters, either of two seats wiped, and a payee leaving or none. All pass.
They pass on the ledger from before `27806802` too, so they lack whatever halted that account.
There every payment also ended in 24 more forms, with a leaving or a lower limit before or after the wipe, and the power cut at once or an hour later. None of those left a doubt on any disk.
