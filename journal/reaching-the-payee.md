# Reaching the payee

A payment can be final and still unknown to its payee for hours. This is the `missed` phase. Two changes were kept: **the aggregator stands where the whole market hears it,** and
**a till that has missed calls asks each ward what it lacks.** The first takes a wide market's p99 from about 40 minutes to about 7. The second only halves its tail.

Every figure is a single run with stand-in signatures, and luck alone moves a p99 twofold. Most runs were stopped, so counts of payments over an hour are floors.

## The problem

A model traced each miss at `616856e3`, to 12:00. These are payments that were missed for over 120 s, and over an hour.

| cause | four hard days as drawn | two wide markets | two with stalls that leave early |
|---|--:|--:|--:|
| The aggregator left with the batch | 1,721 / 27 | 379 / 32 | 970 / 15 |
| It and the payee were at opposite ends | 14 / 0 | 1,334 / 165 | 4 / 2 |
| The payee had gone home | 0 | 0 | 729 / 530 |
| Anything else | 60 / 1 | 239 / 8 | 13 / 0 |

This file is about the second and third rows. A miss lasts hours since, during a market, only earshot works between payer and payee. By relays a question is a text, and 12 of 377 reached a stall at home before the next try.

## A wide market

The ends of `real-day-wide` hear about four in ten of each other's frames. The middle hears both.

### Deputies: tried, and not kept

Three payers of each batch called it out once more, outside a rush.

| p50 / p90 / p99, s | before | with deputies | missed for over an hour |
|---|---|---|---|
| Valley 4, to 12:00 | 85 / 368 / 2,698 | 75 / 215 / 980 | 117, then 41 |
| Valley 2, to 12:00 | 89 / 479 / 2,820 | 88 / 595 / 2,574 | 88, then 55 |
| Valley 4, another luck, to 11:00 | 81 / 319 / 1,866 | 76 / 257 / 741 | 63, then 20 |
| Valley 2, another luck, to 11:00 | 97 / 619 / 2,048 | 87 / 487 / 1,783 | 41, then 12 |

Deputies in the rush too took a plain day's p99 to 615 s, from 265 and 506. Six of them raised its rush's mean `missed` from 1.5 to 16 s. They mend only the call, and every market pays for them.

### The aggregator in the middle: kept

Offers, roll calls and `Departed` cross the same gap as the call, and all of them begin or end at the aggregator. So nothing need be repeated if that is in the middle.
The mesh takes a market for one spot, and the survey can be wrong about it, so neither can say where the middle is. But a handset at one end hears a tenth of the crowd's frames within 3 dB of the floor, and one in the middle next to none.
One that hears over 3% so is *reluctant*, as a stallholder already was. That adds no frame and no bit.

`real-day-wide` to 11:30, with seeds 101, 102 and 103. The candidate had the first sweep below too, which these days give no cause for.

| valley | p50, before | after | p99, before | after | relay ms a payment | payers told after over 600 s |
|---|---|---|---|---|---|---|
| 2 | 89, 101, 95 | 70, 73, 72 | 2,020, 3,064, 1,849 | 247, 316, 338 | 243, then 218 | 5,564, then 2,157 |
| 4 | 361, 183, 180 | 104, 89, 128 | 4,408, 4,245, 3,735 | 2,162, 1,312, 2,520 | 259, then 231 | 8,760, then 4,247 |
| 5 | 95, 113, 119 | 68, 69, 70 | 1,984, 1,655, 2,150 | 517, 627, 496 | 240, then 218 | 6,055, then 2,361 |
| 6 | 65, 65, 65 | 50, 50, 50 | 2,118, 1,707, 1,979 | 282, 329, 393 | 245, then 219 | 5,118, then 2,396 |

The mean `missed` fell from 37–87 s to 3–26 s, and texts' median by a fifth to a third. Valley 4 still has a long tail, which was not traced.

The edge alone was then played to the end, with three lucks, on the two edited wide markets and on the reference failure day.

| p99, s | before | after |
|---|---|---|
| Wide, valley 2 | 1,980, 1,892, 2,879 | 481, 493, 338 |
| Wide, valley 4 | 2,611, 2,669, 2,670 | 373, 485, 497 |
| `real-day-failure` 17 | 15,020, 10,678, 48,019 | 12,589, 67,887, 3,433 |

So the aim of five minutes is not met.

On other days the payer is at the edge in 25 to 75 payments of some 16,000. The reference `market-day` 17, played to the end, gave 44 / 72 / 102 and 44 / 71 / 98 s, for 44 / 72 / 104 and 44 / 73 / 106.
`real-day-failure` 17, forked, gave p99s of 6,840, 7,533, 5,945 and 4,204 s, for 5,866, 3,970, 3,245 and 5,498. That looks worse, but a run in which neither change did anything beyond waking a till went from 231 to 364 s at p50. So no harm is shown there, and none is ruled out.

**Not built.** A relay as the bridge would spend the airtime that is scarcest. A handset that hears a call faintly could repeat it, which costs nothing in a narrow market. That would serve the calls that are still made at an edge.
Receipts still cross from end to end, so payers are told late four times as often as on a plain day. And ends that are wholly deaf to each other hear nothing faint, and so do not notice.

## A stall that has gone home

### The payer's side: all failed

| to 11:00 | valley 2: p90, missed for over an hour | valley 4 |
|---|---|---|
| Before | 1,148 s, 143 | 137 s, 120 |
| The payer asks urgently after four silences | 787 s, 129 | 139 s, 109 |
| It shows the certificate instead | 733 s, 120 | |
| It asks, and relays do not put that aside | | 344 s, 98 |
| It shows, and they do not put that aside | | 2,031 s, 70 |

A payer cannot tell a stall that has gone from one that did not hear, so far more ask than need to.

### The till's side: sweeps

The till does know that it has left. It cannot go by its sales, since these days' payments have no links, and its last customers never reached it. So it sends each ward its total.
Each form is on `real-day-early-stalls` to 11:30, with seed 101. The cells give p50 / p99 in seconds, and the signed payments that took over an hour.

| | valley 2 | valley 4 | valley 5 | valley 6 |
|---|---|---|---|---|
| No sweep | 59 / 4,432, 197 | 65 / 4,258, 194 | 57 / 5,375, 226 | 49 / 4,273, 181 |
| 1. A list and a reissue, both asides, and a second sweep | 68 / 3,297 | 68 / 2,984 | 64 / 5,523 | 53 / 1,867 |
| 2. Neither is an aside | 91 / 2,949, 66 | 83 / 985, 21 | 97 / 5,083, **559** | 55 / 560, 6 |
| 3. The questions are asides, and the answers are not | 64 / 2,095, 115 | 67 / 2,244, 107 | 67 / 4,855, 181 | 52 / 1,079, 76 |
| 4. As 3, and one short certificate is shown in place of a list | 65 / 1,909, 107 | 67 / 2,040, 97 | 65 / 4,678, 188 | 52 / 789, 52 |
| **5. As 4, and the request to reissue is no aside** | 64 / 1,628, 98 | 67 / 1,567, 95 | 61 / 2,941, 156 | 51 / 816, 40 |
| The same, with seed 102 | 68 / 1,635, 92 | 70 / 1,555, 82 | 61 / 4,554, 177 | |
| 6. As 4, and nothing is an aside | 89 / 2,501, 63 | 89 / 1,307, 23 | 96 / 5,019, **381** | 53 / 576, 7 |
| 7. As 6, a quarter of an hour later | 76 / 2,010, 19 | 67 / 1,683, 17 | 91 / 3,989, **236** | 52 / 1,587, 7 |

**The wrong guess** was that a sweep is cheap. The 69 stalls ask about 350 questions to fetch about as many payments, and they leave in the rush. Form 1 most likely paid for votes whose certificate then starved on its way back.
Forms 2, 6 and 7 nearly end the misses where relays have slack. Where they have none, the market pays: in valley 5 the payments over 300 s rose from 883 to over 5,000. In three whole days of an edited valley 2, form 2 left 1,003 to 1,311 payments overdue at 10:00, for 244 to 318.

Form 5 was kept, since it is the best that harmed no valley much. Work is begun only with spare airtime, and what is begun is finished. It costs 2 to 9 s at p50, and 3 to 5% more relay time a payment.
It was measured with three tries, and over half of all questions were repeats. As kept it makes twelve, and also sends the receipts of a certificate that is shown in place of a list. That was not played.

The same sweep follows a restart during a market or a jam, in place of saving what the till had noted. In a jam the first payer's question that gets through also begins one. Only stories show those two.

**What is left.** Half of these payments still take over an hour, because the relays have nothing to spare after a rush. Travellers to the stall's village could carry the certificate for nothing, as they do texts.

## An aggregator who has left

Two trials belong to the first row of causes, and neither was kept. One deleted the calls made away from the market, and had any stall call out what it was shown. Misses over 600 s fell from 463 to 308, from 155 to 7 and from 5 to 3,
and no p99 moved much. In the other the ward showed the market the certificate itself, which only moved the wait into `way back`.
