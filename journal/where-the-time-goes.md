# Where the time goes

The main job at full size: 70 relays, 3,000 handsets, 25,000 payments and 100,000 texts, each day played to its end. The code is that of
*Say in every run's summary where the time went*: it has the fix at the market's opening, and batches of one frame. Signatures are stand-ins,
and each day is one run. `scripts/where-the-time-goes FOLDER...` prints these figures again. With no folders it draws days of the same
kinds. Its market days are then in other valleys, since these three are the reference generator's. [simulator.md](../docs/simulator.md#where-the-time-went) defines each row.
Times are in seconds.

| | `market-day` 5 | `market-day` 6 | `market-day` 7 | `real-day` 6 |
|---|--:|--:|--:|--:|
| **The wait, against the limit** | | | | |
| Payments, all of which were paid | 24,210 | 24,245 | 24,174 | 24,200 |
| p50 / p99 | 61 / 396 | 66 / 275 | 59 / 164 | 73 / 420 |
| The limit, p50 / p99 | 7.5 / 12 | 9.5 / 16 | 8.0 / 13 | 9.5 / 16 |
| Times the limit | 8 / 33 | 7 / 17 | 7 / 13 | 8 / 26 |
| Busiest relay's peak hour, and its bound for a batch a minute | 81%, 24% | 97%, 36% | 82%, 24% | 96%, 37% |
| **Steady trade: p50 / p90 / p99 / last** | | | | |
| Unsigned | 0 / 0 / 37 / 7,109 | 0 / 0 / 54 / 3,920 | 0 / 0 / 23 / 4,836 | 0 / 0 / 76 / 4,603 |
| Offering | 0 / 6 / 40 / 282 | 0 / 6 / 37 / 158 | 0 / 6 / 49 / 241 | 0 / 6 / 44 / 6,711 |
| Gathering | 35 / 68 / 100 / 141 | 42 / 87 / 138 / 237 | 38 / 72 / 109 / 150 | 43 / 91 / 148 / 422 |
| Queueing | 0 / 0 / 0 / 203 | 0 / 0 / 70 / 296 | 0 / 0 / 0 / 84 | 0 / 0 / 87 / 7,320 |
| Way out | 5 / 16 / 30 / 208 | 5 / 16 / 32 / 174 | 5 / 18 / 30 / 97 | 6 / 19 / 67 / 11,661 |
| Votes | 3 / 10 / 19 / 160 | 5 / 11 / 20 / 121 | 2 / 8 / 15 / 345 | 5 / 11 / 24 / 5,996 |
| Way back | 5 / 15 / 29 / 61 | 5 / 14 / 28 / 124 | 4 / 15 / 27 / 152 | 6 / 17 / 60 / 13,218 |
| Broadcast | 0 / 2 / 7 / 15 | 0 / 2 / 7 / 15 | 0 / 2 / 7 / 15 | 0 / 2 / 15 / 15 |
| Missed | 0 / 0 / 0 / 1,378 | 0 / 0 / 0 / 1,470 | 0 / 0 / 0 / 1,306 | 0 / 0 / 4 / 14,810 |
| Whole wait | 58 / 98 / 151 / 7,130 | 65 / 121 / 249 / 4,108 | 59 / 101 / 149 / 4,897 | 72 / 140 / 360 / 22,221 |
| **The rush: p50 / p90 / p99 / last** | | | | |
| Unsigned | 0 / 99 / 314 / 970 | 0 / 9 / 148 / 2,986 | 0 / 12 / 144 / 642 | 0 / 11 / 133 / 1,900 |
| Offering | 2 / 31 / 75 / 313 | 1 / 30 / 76 / 138 | 2 / 38 / 90 / 134 | 1 / 37 / 82 / 143 |
| Gathering | 8 / 40 / 77 / 433 | 9 / 25 / 58 / 117 | 9 / 25 / 56 / 91 | 8 / 30 / 78 / 147 |
| Queueing | 110 / 275 / 412 / 520 | 0 / 29 / 192 / 304 | 0 / 9 / 36 / 86 | 4 / 31 / 323 / 710 |
| Way out | 8 / 20 / 78 / 209 | 8 / 25 / 155 / 155 | 7 / 28 / 116 / 116 | 8 / 22 / 48 / 55 |
| Votes | 5 / 13 / 53 / 309 | 6 / 13 / 41 / 168 | 2 / 9 / 44 / 342 | 7 / 18 / 48 / 154 |
| Way back | 7 / 21 / 70 / 70 | 8 / 25 / 35 / 35 | 11 / 33 / 152 / 152 | 8 / 30 / 82 / 82 |
| Broadcast | 1 / 3 / 15 / 15 | 1 / 3 / 8 / 15 | 1 / 3 / 15 / 15 | 1 / 6 / 15 / 15 |
| Missed | 0 / 0 / 0 / 638 | 0 / 0 / 0 / 44 | 0 / 0 / 23 / 277 | 0 / 0 / 3 / 1,803 |
| Whole wait | 191 / 379 / 594 / 1,008 | 56 / 122 / 292 / 3,082 | 54 / 133 / 349 / 707 | 60 / 143 / 471 / 2,264 |
| **The slowest 1% of the day: their longest phase** | | | | |
| Unsigned | 47% | 42% | 40% | 32% |
| Offering | 0% | 0% | 10% | 0% |
| Gathering | 1% | 2% | 10% | 2% |
| Queueing | 46% | 37% | 0% | 25% |
| Way out | 1% | 14% | 10% | 17% |
| Votes | 2% | 0% | 5% | 4% |
| Way back | 0% | 0% | 14% | 10% |
| Missed | 3% | 3% | 12% | 10% |
| **What befell the slowest 1% (and any payment)** | | | | |
| Waited for takings | 4% (0.1%) | 6% (0.2%) | 7% (0.2%) | 5% (0.1%) |
| Behind the payer's own | 75% (5.5%) | 47% (4.8%) | 40% (3.4%) | 39% (5.4%) |
| Unsigned, awaiting witnesses | 7% (0.2%) | 5% (0.1%) | 7% (0.1%) | 7% (0.3%) |
| Held back for the market's queue | 9% (0.2%) | 16% (0.3%) | 4% (0.1%) | 7% (0.2%) |
| Payer left the market | 0% (0.0%) | 1% (0.0%) | 0% (0.0%) | 12% (1.6%) |
| Submitted more than once | 8% (1.0%) | 19% (1.0%) | 17% (0.9%) | 31% (2.0%) |
| **Relays' time, %: sending / a payment lacks airtime / it awaits an ack / only texts wait / idle** | | | | |
| The rush, busiest ten | 1.2 / 0.0 / 3.9 / 94 / 1 | 1.6 / 0.0 / 9.6 / 89 / 0 | 2.0 / 0.0 / 10.7 / 87 / 0 | 1.8 / 2.6 / 8.4 / 87 / 0 |
| The rush, all | 0.9 / 0.0 / 3.2 / 94 / 2 | 1.2 / 0.0 / 5.4 / 91 / 2 | 1.0 / 0.0 / 4.9 / 87 / 7 | 1.3 / 0.5 / 5.0 / 91 / 2 |
| Steady trade, busiest ten | 0.8 / 0.4 / 2.7 / 94 / 2 | 0.8 / 3.4 / 3.6 / 91 / 1 | 0.8 / 0.8 / 3.3 / 95 / 1 | 0.9 / 8.4 / 3.1 / 86 / 2 |
| Steady trade, all | 0.6 / 0.2 / 1.7 / 95 / 2 | 0.6 / 0.7 / 1.9 / 94 / 3 | 0.6 / 0.1 / 1.7 / 93 / 4 | 0.7 / 1.6 / 2.1 / 92 / 4 |
| **Counts** | | | | |
| Relays' ms for a payment, and for a text | 329, 123 | 322, 129 | 286, 116 | 381, 171 |
| Payments in a certificate | 15.7 | 15.3 | 14.3 | 16.0 |
| Texts while trading, p50 / p90 | 110 / 3,281 | 142 / 5,209 | 111 / 3,879 | 646 / 11,365 |
| Busiest handset's hour: signature checks, pairings | 248, 511 | 241, 497 | 238, 488 | 233, 483 |

## How the limit is counted

A batch costs the relays nearly the same however few orders it has, so their 1% of airtime sets how often a ward can take one.
`crates/plan/src/roofline.rs` bounds the busiest relay's load in the hour of most payments, for a given interval. It has perfect routing over the true
links, handsets that forward for nothing, one batch, four votes and their sum for each ward, and every text in full frames. It has no acks or
collisions. That bound is within the budget from an interval of 9, 13, 10 and 13 s.

A payment then waits half an interval at p50, and a whole one at p99. We add 3 s for the frames' own time, counted by hand: an offer (0.1 s), three hops out and a call
(0.33 s each), four votes and three hops back (0.12 s each), and a broadcast (0.33 s). The limit is kind: it lets a rush's offers in at once, and
spends the relays to the last second. If only relays forward, a batch every 30 s already takes 82 to 90% of the budget.

Computing and disk take no virtual time, so no share of a wait is theirs. The simulator only counts signature checks, as the last row gives them.
It does not count writes. On a small processor a certificate's check would add about two seconds.

## What it shows

- **The median is a timer.** About half of a mean wait is gathering, and in steady trade that phase alone passes the goal of 90 s at p99. The
  interval is long because batches are dear, so only a cheaper batch can shorten it.
- **The round trip takes 18 to 27 s on average, and its frames 3 s.** A payment's frame seldom lacks airtime at a relay. Mostly it waits for an ack or a retry.
- **The queue is at the market, and the pacing makes it.** In no `market-day` rush did the ten busiest relays lack airtime for a payment.
  Yet in valley 5 a rush's payment queued for 121 s on average, while the busiest relay used 81% of its hour.
- **The last were last because they waited for others:** 39 to 75% of them behind the payer's own earlier payment, and 8 to 31% in a batch that was
  sent again. We had expected takings and shoppers who go home. Takings held up 4 to 7% of them before signing, and leaving matters only on the real day.
- **The relays are never idle.** The busiest hold a text that is due for 76 to 93% of the time, so airtime that payments save is not lost.

A payment's cost depends on where a run stops: valley 5 has 248 ms a quarter of an hour after the rush begins, and 329 ms for the day, which counts
all but upkeep that the ledger sends until the last payer is told. Four draws of luck up to that first stop gave 244 to 255 ms, while the p99 went from 486 to 746 s. So CI
guards the cost (`crates/sim/examples/rush_cost.rs`), with a margin of 8%.

## After long batches, one controller and signing at once

`aa61ca83`, with real signatures, one run each, in valleys that nothing was tuned on. The limit is counted as above. Each phase is over all of the day's payments.

|  | `market-day` 11 | 12 | 13 | `real-day` 12 |
|---|--:|--:|--:|--:|
| The limit, p50 / p99 | 8 / 13 | 7.5 / 12 | 7 / 11 | 7.5 / 12 |
| **p50 / p90 / p99 / last** |  |  |  |  |
| Whole wait | 47 / 86 / 157 / 3380 | 45 / 78 / 135 / 3222 | 38 / 66 / 100 / 2955 | 49 / 89 / 132 / 9359 |
| Unsigned | 0 / 0 / 11 / 3333 | 0 / 0 / 11 / 3199 | 0 / 0 / 7 / 2909 | 0 / 0 / 12 / 8936 |
| Offering | 1 / 9 / 56 / 187 | 1 / 9 / 60 / 185 | 1 / 8 / 53 / 219 | 1 / 9 / 59 / 321 |
| Gathering | 29 / 58 / 104 / 234 | 26 / 54 / 77 / 106 | 21 / 43 / 62 / 100 | 30 / 63 / 90 / 133 |
| Queueing | 0 / 0 / 12 / 194 | 0 / 0 / 0 / 120 | 0 / 0 / 0 / 23 | 0 / 0 / 0 / 89 |
| Way out | 5 / 13 / 27 / 82 | 4 / 11 / 26 / 69 | 4 / 11 / 19 / 48 | 4 / 12 / 24 / 1467 |
| Votes | 2 / 7 / 14 / 76 | 2 / 7 / 18 / 163 | 2 / 6 / 15 / 69 | 3 / 8 / 19 / 57 |
| Way back | 4 / 11 / 22 / 107 | 3 / 9 / 17 / 49 | 3 / 9 / 16 / 45 | 3 / 10 / 21 / 94 |
| Broadcast | 1 / 2 / 8 / 15 | 0 / 2 / 7 / 15 | 0 / 2 / 7 / 15 | 0 / 2 / 15 / 15 |
| Missed | 0 / 0 / 0 / 1327 | 0 / 0 / 0 / 1098 | 0 / 0 / 0 / 1246 | 0 / 0 / 0 / 9190 |
| **The slowest 1%: their longest phase** |  |  |  |  |
| Unsigned | 17% | 26% | 22% | 40% |
| Offering | 10% | 25% | 49% | 27% |
| Gathering | 56% | 3% | 19% | 15% |
| Queueing | 5% | 1% | 0% | 0% |
| Way out | 1% | 14% | 1% | 2% |
| Votes | 0% | 24% | 1% | 0% |
| Way back | 9% | 0% | 0% | 12% |
| Missed | 3% | 7% | 7% | 2% |
| They waited behind the payer's own | 14% | 21% | 21% | 36% |
| They were submitted more than once | 4% | 27% | 4% | 7% |
| **The ten busiest relays: sending / a payment lacks airtime / it awaits an ack / a text lacks airtime** |  |  |  |  |
| The rush | 1.2% / 0.0% / 6.9% / 82.5% | 1.6% / 0.0% / 6.2% / 92.2% | 1.5% / 0.0% / 4.6% / 93.9% | 1.4% / 0.0% / 3.8% / 94.8% |
| Steady trade | 0.8% / 0.0% / 2.7% / 94.6% | 0.8% / 0.0% / 2.6% / 93.8% | 0.8% / 0.0% / 1.9% / 96.2% | 0.9% / 0.9% / 1.9% / 95.1% |

The median is five to seven times the limit, and the p99 nine to twelve times. The queue at the market has gone from these days.

**What stands in the way.** Gathering is still over half of the mean wait. A batch still costs about 3 s against a bound of 1.8 s ([round-trip.md](round-trip.md)), and the busiest relays hold a text for want of airtime
over nine tenths of the time, so a shorter interval is paid for by the texts. Offers now take nearly a minute at p99, and they still have one lane for each ward.
`real-day` 11, with a p99 of 938 s, and the forked valley, which jams, were not traced. To ten minutes after the close, that valley left 6,210 payments unpaid, and 6,725 under 0.5.0.

## After offers by carrier sense, and paced proofs

`7e262c9a`, with real signatures, one run each, in valleys that nothing was tuned on. Beside each whole wait is that of `5ed3264c` on the same day.

| p50 / p90 / p99 / last | `market-day` 14 | 15 | 16 | `real-day` 14 |
|---|--:|--:|--:|--:|
| The limit, p50 / p99 | 7 / 11 | 8.5 / 14 | 8 / 13 | 7 / 11 |
| Whole wait | 42 / 68 / 103 / 4963 | 50 / 88 / 155 / 3387 | 45 / 77 / 112 / 2799 | 48 / 83 / 145 / 7475 |
| The same before, to p99 | 41 / 74 / 124 | 49 / 94 / 144 | 45 / 85 / 137 | 50 / 93 / 160 |
| Unsigned | 0 / 0 / 13 / 4858 | 0 / 0 / 16 / 3357 | 0 / 0 / 12 / 2778 | 0 / 0 / 15 / 7386 |
| Offering | 1 / 8 / 29 / 97 | 1 / 8 / 35 / 111 | 1 / 8 / 30 / 105 | 1 / 9 / 34 / 109 |
| Gathering | 26 / 44 / 61 / 85 | 31 / 59 / 73 / 240 | 26 / 51 / 76 / 115 | 30 / 56 / 73 / 240 |
| Way out | 3 / 11 / 29 / 143 | 4 / 15 / 33 / 277 | 5 / 13 / 30 / 68 | 3 / 12 / 24 / 74 |
| Votes | 2 / 8 / 18 / 114 | 2 / 9 / 19 / 77 | 2 / 7 / 16 / 206 | 3 / 9 / 22 / 372 |
| Way back | 3 / 9 / 19 / 69 | 4 / 11 / 29 / 62 | 4 / 11 / 21 / 71 | 3 / 12 / 37 / 243 |
| The slowest 1% whose longest phase is *unsigned* | 44% | 51% | 41% | 46% |
| The ten busiest relays in steady trade: sending / a text lacks airtime | 0.8% / 93% | not kept | 0.9% / 96% | 0.8% / 92% |

In `real-day` 15 and 16 the p99 went from 1,433 and 341 s to 326 and 235 s.

**What stands in the way.** The median has not moved, and is six times the limit. A batch still costs the relays 2.8 s ([batch-cost.md](batch-cost.md)), and about ten relays round the market can afford each ward
one every 50 to 75 s ([level-interval.md](level-interval.md)). The tail now has a new head: in nearly half of the slowest payments the longest phase is *unsigned*. In valley 15, 36% had waited behind the payer's own earlier payment.

## At release 0.6.0

`3c67b344`, with real signatures, one run each, in valleys that nothing was tuned on. *Unfunded* is new: it was counted as *unsigned* before ([unsigned.md](unsigned.md)).

| p50 / p90 / p99 / last | `market-day` 17 | 18 | 19 | `real-day` 17 |
|---|--:|--:|--:|--:|
| The limit, p50 / p99 | 7.5 / 12 | 8 / 13 | 8 / 13 | 7.5 / 12 |
| Whole wait | 44 / 73 / 106 / 5292 | 44 / 83 / 539 / 11222 | 44 / 70 / 104 / 5297 | 52 / 346 / 1429 / 35085 |
| Unfunded | 0 / 0 / 0 / 4143 | 0 / 0 / 0 / 10596 | 0 / 0 / 0 / 4595 | 0 / 0 / 0 / 9750 |
| Unsigned | 0 / 0 / 8 / 1045 | 0 / 0 / 51 / 1171 | 0 / 0 / 8 / 665 | 0 / 0 / 590 / 12910 |
| Offering | 1 / 9 / 31 / 90 | 1 / 9 / 37 / 587 | 1 / 8 / 28 / 84 | 1 / 10 / 45 / 629 |
| Gathering | 28 / 46 / 66 / 110 | 27 / 52 / 136 / 700 | 27 / 44 / 61 / 74 | 34 / 89 / 225 / 2010 |
| Queueing | 0 / 0 / 0 / 3 | 0 / 0 / 123 / 630 | 0 / 0 / 0 / 57 | 0 / 37 / 383 / 1989 |
| Way out | 4 / 11 / 26 / 58 | 4 / 12 / 99 / 251 | 4 / 11 / 20 / 46 | 5 / 24 / 261 / 12515 |
| Votes | 2 / 7 / 31 / 76 | 2 / 8 / 41 / 456 | 2 / 8 / 35 / 63 | 2 / 12 / 235 / 22204 |
| Way back | 3 / 10 / 22 / 69 | 3 / 10 / 23 / 111 | 4 / 10 / 18 / 63 | 3 / 11 / 22 / 2673 |
| The slowest 1%: their commonest longest phase | gathering, 43% | queueing, 41% | votes, 29% | unsigned, 47% |
| They waited behind the payer's own | 23% | 65% | 27% | 79% |
| The ten busiest relays in the rush: sending / a payment lacks airtime / it awaits an ack / a text lacks airtime | 1.3 / 0 / 3.9 / 95% | 1.3 / 7.2 / 6.1 / 85% | 1.1 / 0 / 2.9 / 96% | 0.5 / 7.2 / 3.5 / 88% |

**What stands in the way.** The median is 5.5 to 7 times the limit, and three fifths of it is the interval that the relays can afford: the busiest spends 86 to 96% of its peak hour, with texts waiting nine tenths of the time.
The p99 is near 100 s wherever no relay runs dry for a payment. Where one does in the rush, as in the second and fourth columns, a queue forms and the p99 is 5 to 14 times that. Whether one does is partly luck: valley 18 gave 196 to 248 s with three other seeds.

## A failing day

One run each. The first is `ffb7a41b`, with stand-in signatures, stopped at 14:10, so its tail is a floor. The others are whole days with real signatures, and *after* is `a3bb3da7`, with the changes of [hard-days.md](hard-days.md).
The limit, counted as above and with no relay off, is about 7.5 / 12 s.

| p50 / p90 / p99 / last (longest phase of so many of the slowest 1%) | `real-day-failure` 17, before | 22, under 0.6.0 | 22, after | `market-day-storm` 23, after |
|---|--:|--:|--:|--:|
| Unfunded | 0 / 0 / 0 / 14,257 | 0 / 0 / 0 / 6,307 (2%) | 0 / 0 / 0 / 6,187 (4%) | 0 / 0 / 0 / 14,349 |
| Unsigned | 0 / 609 / 9,820 / 17,709 (66%) | 0 / 0 / 717 / 12,870 (61%) | 0 / 0 / 42 / 12,255 (10%) | 0 / 219 / 27,881 / 97,985 (25%) |
| Offering | 1 / 10 / 48 / 17,539 (2%) | 1 / 9 / 40 / 1,369 | 1 / 10 / 391 / 12,021 (35%) | 1 / 231 / 2,177 / 30,202 |
| Gathering | 38 / 147 / 237 / 1,627 | 31 / 60 / 205 / 1,015 | 31 / 73 / 299 / 1,702 | 74 / 284 / 692 / 19,185 |
| Queueing | 0 / 381 / 1,408 / 3,423 | 0 / 0 / 707 / 1,104 (5%) | 0 / 4 / 626 / 15,769 (16%) | 0 / 551 / 1,780 / 19,185 |
| Way out | 6 / 112 / 1,996 / 13,013 (11%) | 5 / 20 / 222 / 2,131 (17%) | 5 / 22 / 374 / 2,611 (14%) | 17 / 1,384 / 18,054 / 33,735 (4%) |
| Votes | 3 / 22 / 908 / 17,318 (3%) | 3 / 10 / 93 / 1,924 (1%) | 3 / 11 / 503 / 11,366 (12%) | 4 / 55 / 2,242 / 28,989 |
| Way back | 3 / 11 / 325 / 8,076 (1%) | 4 / 14 / 35 / 5,897 | 4 / 14 / 86 / 12,316 (3%) | 5 / 22 / 813 / 48,737 (1%) |
| Broadcast | 1 / 6 / 15 / 15 | 1 / 3 / 15 / 15 | 1 / 3 / 15 / 15 | 2 / 15 / 15 / 15 |
| Missed | 0 / 0 / 731 / 14,136 (17%) | 0 / 0 / 140 / 25,681 (12%) | 0 / 0 / 40 / 12,622 (5%) | 0 / 1,453 / 27,220 / 71,269 (69%) |
| Whole wait | 66 / 2,080 / 12,737 / 17,776 | 53 / 209 / 1,748 / 25,971 | 54 / 228 / 1,451 / 23,223 | 233 / 18,105 / 45,300 / 97,985 |
| The slowest 1%: waited behind the payer's own | 83% | 71% | 29% | 65% |
| Their payer had left | 100% | 48% | 35% | 100% |
| They were submitted again | 26% | 28% | 46% | 50% |
| The ten busiest relays in the rush: sending / a payment lacks airtime / it awaits an ack / a text lacks airtime | 0.9 / 22.2 / 11.4 / 56.2% | 1.3 / 23.1 / 3.8 / 71.7% | 1.5 / 18.1 / 4.8 / 75.7% | 1.1 / 1.3 / 4.1 / 92.5% |
| The same in steady trade | 1.0 / 27.5 / 5.0 / 65.2% | 0.9 / 7.2 / 2.1 / 82.6% | 0.8 / 6.1 / 2.2 / 89.6% | 1.0 / 38.9 / 4.5 / 53.5% |

The airtime of the twenty relays that carried most batches, by kind of message, in the hour and a half after the faults began to tell. Both are `ffb7a41b`:

| | `real-day-failure` 18 | `market-day-storm` 17 |
|---|--:|--:|
| Seconds sent in an hour, of 36 | 21 to 33 | 24 to 31 |
| Batches on their way out | 35%, of which 38% are a hop's repeats | 24%, of which 48% |
| Seals on their way back | 16% | 7% |
| Tours and calls | 13% | 12% |
| Hop acks | 13% | 16% |
| An account's history | under 1% | 20%, since [cut](testimony.md) |
| Texts | 3% | 3% |

**What stands in the way.** The relays on the market's way are spent, and on a failing day two thirds of what they send is the payments' own path. That is paid for by the byte, so merging batches saves little, and
no rule of pacing has made the queue shorter: standbys moved the wait from *unsigned* into the square. Over a third of the batches' airtime goes on a hop's repeats, which are the largest waste that is left.
Texts get 3% of those relays while the market trades, so they wait for hours whatever their acks cost. The storms of valleys 21 to 23 were not probed.
