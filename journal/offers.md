# Offers in a rush

**Problem.** Offering took 55 to 60 s at p99, and was the longest phase for up to half of the slowest hundredth. We had put that down to one lane taking three or four offers a second.
A log of every frame in valley 11 showed three other causes. The channel was only half full, since an offer doubled its backoff at each busy answer, up to 51 s: the oldest slept while newcomers went.
Two of six wards shared a channel. And a stallholder who had heard any rival waited two minutes more for someone else to be the aggregator.

Figures are of `market-day`, valley 11, for the 1,850 payments of the four minutes round the peak, with stand-in signatures. Each is one run, unless a range is given.

| | offering: mean | p90 / p99 |
|---|--:|--:|
| Before | 11.4 | 39 / 85 |
| The backoff capped at 3 s, and the payer's own pause at 2 s | 7.9 | 23 / 65 |
| A window steered by the busy share, aiming from 55% for a new offer to 85% for an old one | 8.1 | 26 / 66 |
| From 65% to 80%, with the shorter pause | 7.3 | 22 / 70 |
| From 45% to 75% | 8.0 | 27 / 68 |
| **65% to 80%, the sixth ward at SF8, and no extra wait for stallholders** (six runs) | 4.9 to 6.3 | 13 to 17 / 43 to 65 |

The last two changes were not measured apart. The ward that kept the shared channel went from 51 s at p90 to 9 to 17, and the one at SF8 from 43 to 15 to 29.
In valley 12 the rush's offers went from 39 / 96 s to 10 / 23. The plain cap does as well here, but [it sinks a slow modem](one-controller.md#what-failed-and-wrong-guesses).

**So did the first steered window.** A fixed share of 58 to 78% made the slow modem's rush in `sim/tests/modems.rs` eleven times slower than a plain one's. The best share depends on the slot, so the aim is now in idle slots a frame.
Mean waits in that test's three valleys:

| idle slots, new to old | plain | slow |
|---|--:|--:|
| 20 to 11 | 61 | 89 |
| 14 to 7 | 57 | 75 |
| 10 to 5 | 57 | 81 |
| **10 to 5, and a repeat doubles its window** | 52 | 70 |
| 7 to 4, with that | 53 | 73 |

**On a narrow band** the same rule, with 22 to 9 slots, replaced the turnstile. `market-day-one-channel` to 09:10 went from 633 s at p50 and 2,042 unpaid to 465 s and 1,596.

## The aggregator's own airtime

With offers flowing, a batch of 100 to 170 orders was broadcast minutes late in half of the runs. Its aggregator had spent 5 s of its 14 on roll calls, found no deputy, and spent the rest on copies at SF10.
Three draws of luck each, forked just before the rush:

| | the rush's p90 | the 200th slowest | relay ms a payment |
|---|--:|--:|--:|
| A roll call every 0.9 s, four frames 5 s apart | 134 to 148 | 139 to 149 | 261 |
| **Every 1.6 s** | 102 to 128 | 106 to 124 | 251 |
| And three frames, 3.5 s apart | 99 to 121 | 105 to 121 | 254 |
| And two frames | 88 to 105 | 102 to 124 | 259 |

Two frames look best here, but spend the reserve that the next half hour needs: on `real-day` 6 the p99 to 10:33 was 417 s for 321. One frame queued for 106 s on average.
Three frames were taken, and [given up again](level-interval.md#all-together).

## Not built

- **More lanes.** Five channels are already in use, and the wards are nearly equal.
- **A window set by the aggregator, or turns by number.** It cannot count collisions, and a payer can sample the channel for nothing.
- **First come, first served by virtual time.** It needs every offer's age on the air, and a stallholder hears no offers.

A few seconds at p99 was the aim, and 20 to 50 s is left in a rush. An offer is 133 to 164 ms long, so the peak needs over half of all five channels.
