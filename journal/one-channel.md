# A market on one channel

**The problem.** The market path was built for eight channels: rooms, uplinks, trunks and echoes each have their own. With one,
`market-day-one-channel` collapsed in its first half hour. Stopped at 09:30, 37% of the first half hour's payments were completed, 1% of the
second's and none of the third's. An `ordinary-day` on one channel was never in trouble (payments 9 / 18 / 160 s, texts 2 / 128 / 1,731 s).

Figures are p50 / p90 / p99 in seconds, one run each, on the reference valley. Rows without a commit were working copies.

## In the square

An offer is about 100 ms, and its share of roll calls, certificates and receipts as much again. So one channel carries about 3,500 payments an
hour. The market asks for 4,200 on average, and 54,000 in its rush. No pacing of batches mends that: what does not fit must wait where it costs nothing.

- A payment that the line has no room for waits **unsigned** on its handset, and the next is chained to it (`ledger/src/wallet/narrow.rs`).
- Offers pass a **turnstile** of carrier sense, since a jam looks idle to one who counts frames (`mesh/src/handset/narrow.rs`).
- Receipts are read out every two minutes, three times each, and texts keep out of the square while it trades.

| median payment keyed in at | 08:30 | 09:00 | 10:00 |
|---|---|---|---|
| Batches 25 s apart, and 8 more for each step of strain | 488 | 2,306 | 2,341 |
| 19 s and 12 | 476 | 1,997 | 2,660 |
| A line of at most 40 s, where it is 90 | 580 | 1,874 | 2,336 |

From these we concluded that the channel binds and the dials hardly matter. **That was wrong.** Each step of strain added so much that the gap stayed near 27 s
in all of them, and the relays round the market stopped at 85%.

## After the market

What is taken home unmade costs the relays about 4 s a payment, where in a batch it costs a quarter of one. So the night is decided in the square.
Whole days, which end 22 hours after the close:

| | commit | payments | never completed | texts never delivered |
|---|---|---|---|---|
| Batches 22 s apart and 10 for each step of strain. A certificate is shown again every 25 minutes | 24501b0 | 1,174 / 36,683 / never | 795 | 13,562 |
| It is shown once. Payments from home wait for relays that are not strained | a26cd16 | 1,556 / 57,387 / never | 1,366 | 13,634 |
| They wait for relays that are not even busy | | 1,559 / 71,147 / never | 1,747 | 9,068 |
| Fuller batches. The ledger passes all texts, receipts travel as texts, the reserve is smaller | 933f6de | 381 / 2,018 / 32,265 | 4 | 1,103 |
| And 19 s and 4, and takings may be spent under some strain | | 258 / 1,550 / 22,185 | 11 | 97 |
| Evidence is mended, probes wait six hours, relays hand nothing out | c9fe90e | 379 / 1,565 / 22,907 | 0 | 7 |
| The same at 17 s and 3 | | 845 / 8,304 / 45,887 | 0 | 1,953 |
| **20 s and 4, and probes come sooner once the relays rest** | 87703a8 | **247 / 1,376 / 16,465** | **0** | **0** |

About 3,600 payments were taken home in the second row, and 570 in the fifth. The few that were then never completed were a plain bug, of any band: when witnesses lacked
an earlier piece of evidence, a stallholder showed only its latest, for ever (de0188b). And by the small hours, probes, their answers and second copies took more airtime than the texts themselves.

Texts written while trading take 5,244 / 30,248 / 54,517. With **two channels**, payments take 122 / 486 / 1,383 and those texts 4,435 / 20,423 / 37,063.

It was clean again at about 8a9d28e (296 / 1,625 / 22,152). Two other valleys are clean too, with payments at 232 / 1,442 / 19,612 and 210 / 1,110 / 8,290.

**The margin is thin.** At 19 s, before probes came sooner, the second valley left 79 texts undelivered. Its slowest text now takes 24 hours. The pace is
not found by the nodes: it is set just short of where the relays round these three markets run dry.

## The regression in 0.3.0

At `9a34e691` the median was 1,800 to 2,550 s, where 0.1.0 had 323 to 821 s. A trace of every frame showed that the square is only 42% full at SF7. What binds is the fourteen relays round it. They earn 500 s an hour, and a batch costs them 3 s:
27% on its way out, 22% for its seal, 16% for evidence, 15% for the votes of the ward that sits there, and 11% for acks. Trade is within a few percent of that capacity all morning, so a tenth less of it makes the median several times longer.

Both releases made about 290 certificates by 10:00. But 0.1.0's held 8,225 payments, and 0.3.0's 7,389. A nearly full one had 29.8 for 31.4, and 90 were far from full, for 62. Later, late payments from the villages took a sixth of those relays' airtime, where 0.1.0 held them for five hours.

Payments made by 10:30, with stand-in signatures and one run each. Luck moves that by about 4%. The switches are in the commit "Keep the trials of one channel and of contention, with their tracer".

| | made |
|---|--:|
| Fuller batches, gathered for longer | 8,758 |
| And a line of 225 s | 8,994 |
| **And takers that wait** for the clerk's last copy, and 1.8 s for each other. Only this was kept | 9,705 |
| That, and 7 more bytes in a batch. [Pacing](pacing.md) has since done the like for every band | 10,085 |
| That, and echoes of one copy | 8,803 |
| That, and an echo on the first hop only | 9,244 |
| That, and vouchers in place of certificates | 9,331 |
| The same with batches of two frames | 9,047 |
| That, and routes that expect twice the loss to the square | 8,222 |

- **Echoes** saved those relays up to 13%, but a copy deafens every relay near it for over a second, and a fifth of the batches were sent again. No mix of copies and echoed acks made more payments.
- **Flat prices for a shortage** made 6,368 by 10:00, for about 7,900. Steep prices do send eastbound batches west, but the relays on the short way run dry without them.
- **The gap, the line's length and the price of a lost batch** were each tried again, both ways or lower, with the new pacing. By noon they made 14,335 to 15,966, against 15,840.

Whole days:

| | payments' p50 / p90 / p99, s | unpaid at hour 36 | texts not delivered |
|---|---|--:|--:|
| The third row | 1,719 / 15,460 / 71,168 | 0 | 1,981 |
| With the new pacing, fuller batches and [contention.md](contention.md) | 1,196 / 6,777 / 52,070 | 0 | 1,913 |
| **And late receipts travel as texts** | 1,221 / 7,754 / 58,369 | 0 | 878 |
| The same with seed 2 | 1,309 / 7,363 / 57,424 | 0 | 442 |

Before that last change, receipts for late sale links and their hop acks took about 45% of the relays' airtime in hours 29 to 31.

The day was still not clean, and its median was still above 0.1.0's. A batch crosses those relays in three or four frames where two would do, and the sale links that were lost in the square take half of the relays' airtime in those hours.

### What mended it

- **The turnstile** took the slots that are kept for payments for a busy channel, and held offers for up to half an hour while the channel was a third full.
- **Late payments** wait for the close again, as in 0.1.0.
- A stallholder who waits to offer now gives receipts meanwhile, and the square keeps quiet while a relay is answered. Neither was measured alone.

To 12:30, one run each. All have the receipts, and [slotted sensing](contention.md#slotted-sensing).

| | payments made | median |
|---|--:|--:|
| The turnstile mended | 17,391 | 1,490 s |
| **And late payments wait** | 19,080 | 776 s |
| Both, and two more trial rules, which were not kept | 18,872 | 768 s |
| That, with the old turnstile | 17,183 | 1,194 s |

**The texts' timeout.** On a narrow band it doubled with each 4% of load, where others have 14%. A day was forked after the close with 4%, 7%, 14%, and no narrow rule at all.
The four delivered the same texts until hour 33, since word of a jam already holds every probe back. After that the rule only slowed the last repairs: with it two texts were left at hour 36, and without it the last came before hour 35. It was deleted.

Whole days, with stand-in signatures but for 0.1.0:

| | seed | payments' p50 / p90 / p99, s | texts left at hour 36 |
|---|--:|---|--:|
| 0.1.0 | 1 | 819 / 4,667 / 38,362 | 106 |
| `fd2c2408` | 1 | 586 / 2,423 / 34,573 | 0 |
| | 2 | 672 / 2,566 / 40,528 | 4 |
| That, without the narrow timeout | 1 | 638 / 2,443 / 36,939 | 0 |
| | 3 | 591 / 2,349 / 32,964 | 0 |
| `f8fe67ef`, which has other changes too | 1 | 714 / 2,729 / 39,960 | 0 |
| | 2 | 637 / 2,559 / 37,326 | 0 |

**What is left.** The median is within 0.1.0's range, but twice its best. The last text comes only 35 minutes to 2.5 hours before the end, because sale links set out after 20 hours, and they and their receipts take most of the relays' airtime in hours 29 to 32.
