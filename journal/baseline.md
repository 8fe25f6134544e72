# The baseline, and what it showed

`d44d5b49` was played on 17 days, three times each and alternately with `a3299287`. `docs/results.md` at `f679b962` has both.
A run to the close took 5 to 8 minutes on the old version and 6 to 9 on the new, with all 17 at once, so the aim of 3 minutes is missed.
The days with faults, twice the trade, one channel and modems' timing were not played.

**One run per change hid a regression.** Each change to pacing and the mesh was judged on single runs, in which `market-day`'s p99 wandered between 144 and 600 s, and that was put
down to luck. Three alternating runs show that valleys 5 and 7 are worse in all six pairs, by 1.25 to 3.3 times, while valleys 6 and 40 are better. In valley 5 the p99 of the five furthest
villages is 532 to 665 s, and no other village's is over 183 s. So one ward's queue in the rush makes the whole tail. [opening.md](opening.md) has a setting that
cures it, and jams `real-day`. The next thing to try is to brake a ward early only by its own witnesses' savings.

## The whole benchmark

`d44d5b49` was later played three times on 24 days, with those of faults, twice the trade and one channel: `docs/results.md` at `9a34e691`. It has no settings for modems' timing.
The hour allowed for the comparison ran out before the third run of `67c043f0`. Against 0.1.0, one channel has become several times slower. It had not been played since 0.1.0, so the change to blame is not known.
Three held-back valleys jam, although no valley that [shortage.md](shortage.md) was tuned on does. They have not been traced.

## Release 0.4.0

[The results](../docs/results.md#against-010-to-the-markets-close) have three alternating runs against `831f9772`. Valley 6 is the one `market-day` whose p99 is still worse than 0.1.0's. In a run whose p99 was 274 s, 247 of the 250 slowest payments were keyed in within the rush's half hour, and batches of them came back 75 to 150 s apart.

The same three seeds were played on `1815ee73`, before [rush.md](rush.md) and [ebb.md](ebb.md). These are the payments' p99, in seconds.

| | `1815ee73` | `831f9772` |
|---|---|---|
| `market-day` 5 | 145, 145, 164 | 147, 129, 129 |
| `market-day` 6 | 164, 241, 171 | 168, 217, 194 |
| `real-day` 5 | 198, 192, 200 | 201, 180, 215 |
| `real-day` 6 | 294, 427, 345 | 418, 210, 374 |
| `real-day` 50 | 1,430, 623, 464 | never, 870, 811 |

So gains that are clear in forked runs show in a whole day's p99 only in the easiest of these, and valley 50 may have got worse.

Two days with trouble were slower at `f8fe67ef` than at `1815ee73`, in one run each. The outage's p50 and p99 went from 57 and 229 s to 60 and 2,187 s, and the storm's from 199 and 8,564 s to 413 and 59,789 s. Whether that is luck or a regression has not been traced.
