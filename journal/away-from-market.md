# Wages, bursts and dues

**Problem.** Away from a market, many payments at once took from 20 minutes to never. The days `wages`, `burst` and `dues` now play those loads.

All runs have stand-in signatures. A figure for `wages` or `burst` is the geometric mean of twelve runs, valleys 1 to 6 with seeds 1 and 2. Those are the runs that the design was chosen on.

## What a lone payment costs

Relays' seconds for each batch of about 1.3 orders, by message, in `burst` (valley 2, ten minutes) and `dues` (valley 1, the first 20).

| | 7 relays | 70 relays | the least |
|---|--:|--:|--:|
| The batch, to its ward and round it | 0.29 | 0.35 | 0.13: one call |
| Votes | 0.63 | 0.52 | 0.49: four steps |
| The aggregate vote's way back | 0.60 | 0.45 | 0.12: one hop |
| Asking peers for what was missed | 0.11 | 0.07 | 0 |
| The certificate, to its payee | 0.20 | over 0.97 | 0.12 a hop |
| Link and receipt | 0.11 | over 0.23 | 0.05 a hop |
| Hop acks, the texts' included | 0.21 | 0.62 | 0 |
| All | 2.2 | over 3.2 | 0.9 with one hop |

No evidence was needed, since all paid from credit. Seven relays have about 100 s to give in five minutes. So fifty lone payments are just past the knee, and halving the batches is enough.

## Wages

The journal had blamed chains of four. But all 30 were signed within about a minute. The payer's handset, with 14 s saved, then spent 22 s: 10.6 on showings, 3.9 on calling out
certificates that few in earshot wanted, 3.0 on notes, 2.9 on acks and 2.1 on the batches.

| | p50 | the last wage | relay ms each |
|---|--:|--:|--:|
| Before | 345 s | 1,516 s | 1,624 |
| The ward shows a chain, nothing is called out, and a note is not sent ahead (valleys 1 to 3 only) | 53 s | 253 s | 2,000 |
| And notes wait, and the payer gives the ward longer before it shows a payee itself | 39 s | 148 s | 1,928 |

On valleys 31 to 36, which nothing was tuned on, the last wage took 137 s for 1,747, and 202 s at worst.
In the table, seven runs of twelve end within two minutes, and the worst took 873 s. There the payer's link is faint, and the mesh sends one batch seven times at SF9.

**Chains of thirty were priced, and not built.** They would save the payer six frames of eight. But each payee would then be shown 330 bytes for 100, and showings are already over half of the relays' cost.
Four is also in the certificate's format, in a witness's pledges and in the bound on bypasses.

## Bursts

| each row adds to the one before | p50 | p90 | the last of 50 | relay ms each | orders in a batch |
|---|--:|--:|--:|--:|--:|
| Before | 34 s | 204 s | 600 s | 1,839 | 1.42 |
| One showing and one answer for a batch | 32 s | 225 s | 470 s | 1,781 | 1.41 |
| An interval of 75 s outside a square, and one that grows with strain | 30 s | 89 s | 225 s | 1,399 | 1.69 |
| Company counts from the first neighbour, and not by its square | 38 s | 83 s | 127 s | 1,184 | 1.93 |
| Strain is left out again | 38 s | 74 s | 110 s | 1,180 | 1.93 |

The worst of the twelve went from 2,248 s to 137. **The price** is that a payer who has just overheard a neighbour's batch leave waits up to 50 s for others.
With no wait after a single neighbour, the last of 50 took 218 s.

**Fresh valleys were harder.** On 31 to 36 the last of 50 took 335 s, for 1,032 before. Most of that was certificates that waited at a relay with under 5 s in hand, since they ranked below new batches.
With no market on, one of a single frame no longer does. Over all 24 runs that brought 220 s to 157, and 14 of them end within two minutes. Two still take over half an hour.
In the one that was traced to its end, a payer in the market town took the burst for a market, and waited for neighbours to bring its receipt.

**The hardest case is still missed.** That is the burst of `harrow plan` on seven relays and eight places, where twenty pay at one moment. With real signatures, in one run, its p50 went from 23 minutes to 4, and its p99 from 53 to 15.

**Merging batches at a witness was priced, and not built.** It saves the votes, 0.6 s of 2.2. Each aggregator would then need the whole certificate in place of an aggregate vote, which costs that again.

## Dues are not mended

Of 3,999 payments in two hours, 925 had reached the treasurer two hours after the last. A spot has a payer every three minutes, so batches stay at three or four orders.
The 1,000 vote collections take the wards' airtime, and the showings starve behind them on the way to the one payee.

Holding fresh payments in a jam for their spot's time slot, and their questions too, brought 1,916. It also held any payment by name for 40 minutes after a market, and so was taken out (the commit *Trial: in a jam, hold fresh payments from home*).
The first lone batches had filled the queues before there was word of a jam, and 4,000 notes took 700 s of the relays' time.

The aim needs about ten orders in each showing. No spot has that many in 15 minutes, so the ward would have to merge them, and show a busy payee one certificate for all. [Dues](../docs/monthly.md) are spread over a month's nights instead.

## The interval at home

At 75 s, a test of `harrow plan` had passed by luck: in its one-village valley the burst's median missed the plan's own aim of 75 s, with the relays at 12%.
We planned that valley at eight sizes, and played `burst` with seeds 41 to 48. Signatures were real.

The founding guide's valley, with two villages, was then planned at six sizes too. Before this work its median was 39 to 62 s, and its p99 up to 10 minutes.

| interval | one village: median | the guide's valley | `burst`: p90 | its p99s over two minutes |
|--:|---|---|---|---|
| 75 s | 49 to 116 s | 92 s to 2 min | 69 to 96 s | 437 s |
| 55 s | 53 to 82 s | not played | 58 to 145 s | 180 s |
| 45 s | 50 to 71 s | 60 to 99 s | 50 to 78 s | 783 s |
| 35 s | 38 to 57 s | 57 to 85 s | 35 to 93 s | 249 s |
| **25 s** | 30 to 41 s | 48 to 64 s | 37 to 186 s | 316, 372, 425 and 504 s |

We took the longest with which both valleys meet the plan's aims. **It costs `burst` its tail,** in four runs of eight against one. The figures above this section are for 75 s.

## One controller

The constant was not the fault. A batch left an interval *after the last*, and a spot has a payer every 50 s, so most still went alone. The ward then ran down to 3 s, where it rests for minutes.
A shared batch also waited 12 s, on average, for receipts to be read out by payees who could not have heard it.

Geometric means of `burst` with stand-in signatures, in valleys 1 to 8 and 31 to 86. The design was chosen on these runs. The second row has only the first 32, where the first row is 30 / 117 / 221 s.

| each row adds to the one before | p50 / p90 / the last, s | relay ms each | runs over two minutes | over five |
|---|--:|--:|--:|--:|
| Before | 28 / 95 / 185 | 1,647 | 37 of 64 | 25 |
| The batch is shown at once | 23 / 95 / 179 | 1,674 | 19 of 32 | 11 |
| A payer with company gathers for the ward's interval, from now | 27 / 45 / 74 | 1,235 | 10 of 64 | 4 |
| One neighbour is company enough, and only a market saves less after a rush | 30 / 48 / 69 | 1,176 | 7 | 1 |
| **Time since the last batch counts, as far as the relays are idle** | 28 / 49 / 70 | 1,230 | 6 | 3 |

The last row is for a quiet market, whose payers would otherwise all wait 26 s for nobody. An interval that also grows with the scarcity in earshot saved a further sixth of the airtime, and took 34 / 71 / 97 s.
Gathering from now without showing at once took 33 / 56 / 87 s.

**It costs an ordinary day a little.** In one run of valley 14, 588 payments took 7 / 18 / 52 s, for 7 / 13 / 27. Their mean went from 11.0 to 12.5 s, of which 1.0 was offering and gathering. That run also has
[the changes for a rush](rush-feedback.md).

**Wages are the same,** run for run: 145 s for the last, and six of twelve within two minutes. One payer has no company.

**Dues are still not mended.** An hour after the last was keyed in, 1,332 of 3,999 had arrived, for 1,088. Three quarters of the mean wait comes after the certificate, on its way to the one payee. The busiest ten relays lacked airtime
for a payment 85% of the time, and the treasurer's handset used 94% of its own, on receipts and acks. No interval mends that: a spot has ten payers only in half an hour.
