# Stalls as custodians of waiting batches

**Built, measured and not merged.** It left a plain day as it was, made the p99 of a mild jam 1.6 to 27 times longer, and helped one hard day of three.
The code is in the commits from *Have a stall keep a batch that has long to wait, and merge later ones into it* to *Put the ceiling on the interval back*. All figures are with stand-in signatures.

## The problem

A payment that leaves the square costs the relays several times a prompt one. An oracle with one merged queue for each ward had taken a realistic day from over 11,500 s to about 2,000 ([market-trials.md](market-trials.md)),
while handing *summed* batches to stalls had collapsed, since a sum cannot drop a twin. Stalls stay all day. So could they be that oracle?

First we traced 0.6.0's pacing to 11:00, one run each. These are the payments that had waited for over 20 minutes, by their longest phase:

| | all | unsigned | queueing | way out | votes | missed | the payer left before it was paid |
|---|--:|--:|--:|--:|--:|--:|--:|
| `real-day-failure` 17 | 2,952 | 1,577 | 689 | 338 | 225 | 101 | 922 |
| `real-day-failure` 18 | 1,909 | 1,120 | 301 | 307 | 90 | 22 | 420 |
| `real-day-forked` 3 | 2,362 | 1,117 | 391 | 489 | 86 | 236 | 607 |

Two or three wards of six had nearly all of them. Their long batches were sent again and again, a frame at each turn and minutes apart, while younger ones took the turns between. One of 126 orders took 2,050 s, and its payers' next payments waited unsigned behind it.

## What was built

1. **Custodians.** A shopper whose batch has long to wait gathers for 55 s, and hands it to a quiet stall, with each payer's own signature. The stall merges the ward's later batches into it, up to four frames, and sends it.
   A payer's next payment is signed at once, and replaces its chain in that batch, so no order goes twice. A stall that was off the common channel asks for the certificates that it missed. No order gained a bit, and the ledger was untouched.
2. **A window.** Among dry relays a ward has one batch in flight, whose timeout does not double. Its frames live for 300 s at a relay, for 60 s before, and a witness's want of parts is heeded only after up to 150 s.
3. **A longer interval.** Where a stall can keep the batch, the interval grows past its ceiling to 240 s, so that the relays should meet a rush with savings.

Two other forms were priced, and not built:

- **One standing aggregator for each ward.** Roll calls, sending and calling out cost about 0.14 s an order, which for a large ward is four times a handset's duty.
- **Stalls gather every batch.** About nine would be deaf at any time, and 2% of a plain day's payments would miss their first calls.

## Whole days

Three lucks each. The p99, in seconds:

| | before | custodians and the window | and a longer interval |
|---|--:|--:|--:|
| `market-day` 17 | 107 / 104 / 106 | 100 / 104 / 102 | 121 / 121 / 122 |
| `real-day` 17 | 425 / 334 / 230 | 1,318 / 1,086 / 6,272 | 537 / 1,801 / 1,293 |
| `real-day` 18 | 353 / 363 / 311 | 556 / 888 / 750 | 521 / 667 / 277 |
| `real-day-forked` 3 | 8,871 / 5,756 / 9,075 | 11,111 / 11,360 / 8,780 | 8,514 / 8,565 / 8,183 |
| `real-day-failure` 17 | 15,020 / 10,678 / 48,019 | 13,046 / 13,753 / 4,654 | 3,115 / 8,370 / 7,645 |
| `real-day-failure` 18 | 4,714 / 8,108 / 14,001 | 9,326 / 10,462 / 7,317 | 11,369 / 12,171 / 3,722 |

The p50:

| | before | custodians and the window | and a longer interval |
|---|--:|--:|--:|
| `market-day` 17 | 44 / 44 / 44 | 44 / 44 / 44 | 44 / 44 / 44 |
| `real-day` 17 | 49 / 49 / 48 | 54 / 53 / 55 | 52 / 56 / 55 |
| `real-day` 18 | 50 / 51 / 49 | 52 / 58 / 54 | 54 / 57 / 52 |
| `real-day-forked` 3 | 105 / 104 / 108 | 168 / 130 / 114 | 167 / 130 / 129 |
| `real-day-failure` 17 | 66 / 59 / 63 | 61 / 62 / 61 | 60 / 60 / 62 |
| `real-day-failure` 18 | 65 / 69 / 86 | 82 / 86 / 83 | 103 / 128 / 71 |

Relays' milliseconds for a payment:

| | before | custodians and the window | and a longer interval |
|---|--:|--:|--:|
| `market-day` 17 | 359 / 359 / 347 | 358 / 355 / 354 | 365 / 355 / 355 |
| `real-day` 17 | 416 / 400 / 413 | 434 / 431 / 455 | 406 / 424 / 425 |
| `real-day` 18 | 376 / 375 / 379 | 375 / 373 / 372 | 378 / 381 / 385 |
| `real-day-forked` 3 | 410 / 376 / 404 | 435 / 437 / 399 | 395 / 411 / 393 |
| `real-day-failure` 17 | 594 / 528 / 753 | 548 / 514 / 454 | 457 / 479 / 474 |
| `real-day-failure` 18 | 416 / 423 / 537 | 429 / 451 / 423 | 472 / 498 / 424 |

In the forked valley the second column had 1,881, 908 and 794 payments overdue at 11:00, for 870, 669 and 950 before.

Custodians alone were played only in short single runs. `real-day` 18 to 10:00 had a p99 of 846 s once funded, for 419 before, and 817 with the window.
An earlier build, to 10:20, left 765 unpaid in the forked valley for 1,130, and 995 in `real-day-failure` 18 for 460.

## Why it did not pay

- **The bottleneck goes by the byte.** In the forked valley, orders on their way out were half to four fifths of the six busiest relays' airtime. The interval had already grown with the queue, so merging had little left to save.
- **The wait is in flight, where no custodian helps.** With the longer life, a frame often took 150 to 550 s to reach its ward. Of 1,246 payments there that were unsigned for over two minutes, 108 were behind an order that still waited in the square.
  387 were behind one in flight, and 419 behind one that was itself unsigned. The oracle escaped this by orders that did not cover the one before, which is unsafe.
- **It spends the channel that a rush lacks.** In twenty minutes of a rush there were 800 to 1,600 offers of longer chains on the common channel, and under half were answered at the first try.
- **Why mild jams grew was not found.** In `real-day` 17 the mean queueing went from under 3 s to 26 to 66 s. The likeliest cause is that a stall hears the whole queue and obeys it, where a shopper who was deaf in a room left early, while the relays still had savings. That was not tested.

## Wrong guesses

- **That a payer could always sign at once.** The first build sent a chain to the next batch when its first order was already in flight. After the rush up to half of the orders sent were twins, and `real-day` 18, whose queue had been short, jammed.
- **That a handover is cheap.** A frame holds two payers' signatures, so a full batch takes half a minute. In the first build a dozen shoppers sought a custodian at once in the rush, every two seconds, and drowned the answers.
- **That dropped frames were the loss.** With a longer life they arrived, and the aggregator had meanwhile sent about as many again, since a witness asks after 20 s. Deferring those repairs did not show in the whole days.
- **That leavers were what made long intervals harmful.** With custodians the longer interval still cost a plain day a sixth at p99.

## What may be worth trying

- The window and the deferred repairs were never played without custodians. Two of three lucks of `real-day-failure` 17 cost the relays less than any luck before, and that may be theirs.
- The longer interval beat every luck before on `real-day-failure` 17, in all three of its own. That came in after it had been taken out. It might pay if it began only once relays are dry, and so spared a plain day.
- The payee's till could hold a chain whose beginning is in flight, and offer it only once the payer has gone. That pays for a twin only where it saves a late payment.

The stories are in `custodians.rs`. The whole suites were not run on the last commit, and the frames' longer life has no test of the mesh's.
