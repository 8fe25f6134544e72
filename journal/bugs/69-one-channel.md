# 69. A market day on one channel leaves payments and thousands of texts waiting at its scenario's end
**State:** partly fixed. Every payment is made again, but 2,000 to 3,900 texts are left at 36 hours, where c985e28 left 54 to 1,785.

## How it showed
`market-day-one-channel --seed 901` left 159 to 396 payments and over 3,000 texts at 36 hours, where c985e28 left none and 102.

## Cause
The day has [next to no margin](../one-channel.md). What the square has no room for is taken home, and there costs the relays many times as much. All night the busiest relays send for 92% of their budget,
and 30 to 50% of that is repeats of a hop. Since [56](56-backlogs.md) certificates had only half of those relays, and since [32](32-late-links.md) they shared that half with sale links.

That is not all of it. The median payment takes 560 to 1,460 s, where at c985e28 it took 240 to 510, so more is taken home. That was not traced. An earlier build with neither 32 nor [54](54-admitted-weaknesses.md)'s
shorter hold had a median of 447 s and left 95 texts, in one run, so the hold is still a suspect.

## Fix
A missing link waits out a jam ([58](58-jams.md#on-full-size-days)), and on a narrow band the ledger has three quarters of a backlogged relay.
Each pair is the payments and the texts left at 36 hours, in one run.

| build | the scenario's seed | 901 | 902 | 903 |
|---|---|---|---|---|
| c985e28 | 0, 54 | 0, 102 | 0, 1,785 | 0, 966 |
| 2c74402 | 270, 3,819 | 141, 3,225 | 1, 1,562 | 36, 3,179 |
| Links wait, with the rest of 58's rules | 21, 2,055 | 92, 3,528 | 43, 2,841 | 14, 2,038 |
| And a link is said only three times in the square | 15, 1,867 | 2, 3,168 | 462, 3,856 | 0, 1,800 |
| And the ledger has three quarters | 0, 3,872 | 0, 2,330 | 0, 2,022 | 0, 2,619 |

The fourth row's change did not help and was dropped. The last was not played again without it.

## Tests
`on_one_channel_certificates_get_three_quarters_and_texts_still_move` in `crates/mesh/tests/mesh/backlogs.rs`. A whole market day is too long for CI, and `scripts/bench` plays it.

## Cost
While both wait on a narrow band, texts have a quarter of a relay and not half. A sale whose link was missed shows as unpaid until the jam has cleared, or for about a day.

## What is left
On one channel, two to four texts in a hundred can still be waiting at noon on the day after a full market. These runs stopped there, so it was not measured when they arrive.
A steward who can have a second channel should take it. `an_overload_drains_in_those_six_hours_on_one_channel` in `crates/sim/tests/runs.rs` is expected to fail.

While certificates wait, the check also reports balances that differ from what payees hold. In two runs, 230 of 233 were those of payers who had rightly counted a certificate that its payee still lacked,
and agreed with the witnesses' audit. The other three were not traced.
