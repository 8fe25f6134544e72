# Pricing a shortage, and pacing each ward by its own way

**Problem.** At `f679b962` a realistic rush took hours to drain in half of the valleys, and `market-day`'s p99 was worse than in 0.1.0 in two of five.
A trace of every frame, with each relay's airtime in hand, showed four causes.

1. **Prices were flat where it mattered.** Every relay with between 5.9 and 11.5 s in hand had one price. So two seats of a ward ran dry while the other five had most of their savings.
2. **The pace heard the wrong relays.** It knew the voters' reserves, and took the mean of all wards for the relays between. One side's trouble slowed the other, and a dry relay on the way slowed nobody.
3. **Braking early saves nothing.** A full batch must go in the end, and a relay earns 1 s while it waits 100 s. But the longest gap, 89 s, was less than a busy ward's own pace, so relays that ran dry stayed dry.
4. **Evidence of takings was a quarter to a third** of the busiest relays' airtime in the rush, for under 4% of its payments.

**Built.** A relay tells its shortage on a logarithmic scale, and its price rises by three quarters a step. A seal carries the least reserve on its way.
A ward's gap is flat down to 5.25 s and then steep, in proportion to its size, and the market sends at most one batch in 3.6 s. A payment that needs evidence waits for a rush to end.
A queue may be 17 minutes long. New wards have about 870 members at most.

## Trials

The 250th slowest payment in seconds, to 10:30 or 11:00, with stand-in signatures. That is about the whole day's p99. *Never* means unpaid at the stop. Each figure is one run, and **luck moves one by a factor of two**,
so only what several valleys agree on counts. The switches and the tracer are in the commit "Keep the trials of prices and pacing, with their tracer".

| on top of the row before, or as named | `market-day` 5 | 7 | `real-day` 5 | 6 | 7 | 8 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `f679b962` | 207 | 401 | 495 | 762 | never | 3,093 | 515 |
| Prices exponential in the reserve spent | 201 | 489 | | never | never | | |
| The way's reserve, and no gap until 6 s | 555 | 497 | | never | never | | |
| Retuned routes, and a batch in 4 s at most | 176 | 201 | 482 | 284 | never | | |
| Gaps by size, up to 130 s, and checks that give way | 211 | 315 | 299 | 664 | never | 2,472 | 321 |
| Queues of 32 minutes (to 11:30) | | | | 987 | 1,312 | 1,114 | |
| Logarithmic shortage, with queues of 24 minutes and shorter intervals among dry relays | 205 | 137 | 261 | 485 | never | 408 | 395 |
| The same with the old prices | 163 | 148 | 392 | 574 | never | never | 1,097 |
| Steeper prices, and wards of 850 | | | 414 | 784 | 656 | 609 | 163 |
| As built but for the wait for a lull, on shorter labels and a market that closes | 277, 144 | 232, 382 | 257 | | 801 | 240 | |
| **With that wait, and the mended refresh of totals** | 138, 141 | 159, 151 | 185, 188 | 876 | 343 | | |

The last row has two changes, so the lull's own gain is not known. It was also run with queues of 24 minutes and a timeout 5 s longer than was built.

| in place of the last row's setting | `market-day` 5 | 7 | `real-day` 5 |
|---|--:|--:|--:|
| Up to three certificates before a voucher, for one | 143, 151 | 240, 183 | 213, 224 |
| The gap by the shortfall to the power 3.5, for 2 | 160, 145 | 162, 151 | 209, 229 |
| A batch in 4.9 s, for 3.6 | 171, 241 | 180, 223 | 254, 313 |
| A batch in 2.9 s | 140, 130 | 346, 174 | 250, 198 |
| Intervals that grow by 35%, for 70%, and a batch in 3.2 s | 251, 152 | 196, 360 | 182, 205 |

**The size of a ward.** In six realistic valleys the geometric mean was 536 s with wards of 1,000, 384 s with 870 and 407 s with 760. The extra ward mostly sits at the market, where its batches have no way to go.
Its seats take work from those on the way to the far wards.

**Routes.** Twenty-two settings were varied together in a fractional factorial design: 48 runs of a market's first hour, judged by relay seconds for each batch. The same design with 17 settings inert gave effects of up to 3%, which is the noise.

| setting | effect on airtime |
|---|--:|
| A seat that misses a call costs 3.75 frames, for 1.5 | +7% |
| An echoed hop counts as 2.2 frames, for 1.2 | −5% |
| A fork costs 4 frames, for 1.6 | +4% |
| Repairs only from airtime above 7.5 s | +4%, and +6% at the ten busiest relays |
| Finer prices | +1%, and −4% at the ten busiest |
| One certificate before a voucher, for four; echoes trusted among more trade; longer turns for takers | −2 to −3% each, which may be noise |

## What failed

- **No least gap.** 70 batches in 200 s emptied all fourteen relays round the market. Their echoes collide, so each cost those relays twice the usual.
- **Batches of two frames behind a long queue,** for the fourth time. In valleys 6, 7 and 8, payments over ten minutes went from 360, 2,470 and 2,216 to 2,057, 5,104 and 2,401.
- **Leaving a lagging seat to catch up later.** It holds up the next tour that needs it, and is then repaired at greater cost.
- **Vouchers only.** In the first hour they cost as much as certificates, since a stall has little to prove.
- **A second village to echo a call.** By the true links it would reach a quarter of the seats that now miss it. It was not built.

## What binds now

A batch still costs about 4 s of relays' airtime. Of its way out and back, 60% is the path that arrives, 20% forks and 20% retries, and lone acks add a quarter.
So a batch for each ward every half minute, which a p50 of 30 s needs, does not fit. On `market-day` 2 to 3% of batches are lost and sent again, which keeps even steady trade's p99 above 100 s.
In valley 6 seven relays carry three wards, and the rush still empties them all in most runs. Late payments' certificates are then about a tenth of what they send.

## A crowd that never leaves

`an_overload_drains_within_two_days` failed after these changes, with 8 texts undelivered. Of six seeds it had failed on one before them, and on two after. The relays had been idle for 30 hours.
Its visitors stay in the square to the end, so the market stayed on, and each text, probe and ack waited over an hour at its reader's home. A crowd that has sent no batch for four hours is now no market.
All six seeds then have every text stored within 18 hours.
