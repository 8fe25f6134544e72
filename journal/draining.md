# Draining `market-hour` and `dues`

**Problem.** Neither day ended within its scenario (known E3 and E4). `market-hour` was put down to certificates that payees missed, and `dues` to batches of three or four. Both were symptoms.

All runs have stand-in signatures. Causes were traced with a probe that logs every piece and every frame. Figures are p50 / p90 / p99 in seconds.

## `market-hour`: nobody could afford to be an aggregator

In valley 17, handsets said **94,000 offers for 5,500 payments** in the first hour, which took about 8,000 s: some 9 s from each handset, of the 21 s that it earned.
An aggregator needs 9 s, and a handset earns that in 25 minutes if it says nothing. No roll call answered, so every payer offered again and stayed dry.
The few batches that did form had no airtime left to be broadcast. That is why payees missed them, and why whole certificates of 46 orders then took a third of the busiest relays' airtime for three hours.

**The fix** is that load waits at its source (`wallet/cold_start.rs`). A handset that has not yet had 9 s holds its payments in a large market, until it has, or has heard 24 payments certified.
The relays save up meanwhile too, and each payer's orders go as a chain.

| three lucks each, to hour 4 | before | after |
|---|---|---|
| Valley 17: unpaid | 1,247, 1,186, 1,478 | 0, 12, 0 |
| Valley 18 | 1,110, 1,417, 1,134 | 0, 0, 0 |
| Valley 1, of the other generator | 905, 1,310, 677 | 15, 0, 0 |
| Median payment, in the nine runs | 2,314 to 3,219 | 1,317 to 1,861 |
| p99 | Never | 3,490 to 10,349 |
| Texts left | 1 to 101 | None |
| Relay ms a payment | 719 to 1,131 | 377 to 515 |

Only valley 17's first luck was looked at while designing. Played on, it took 3,050 / 19,304 / 22,552 before, and 1,705 / 2,981 / 3,730 after.

Weighed, and not built: backing off only among rivals, since rooms empty once all back off and a dry payer then goes alone; and releasing on any one certificate, since the few who pay before a crowd is noticed would release everyone too early.

## `dues`: four causes, in a row

1. **Nothing told the payers.** Their own relays were idle, and word of a jam came after 50 minutes. Lone showings, each sent three times, spent the whole valley's savings in ten. After half an hour 11 of 130 showings arrived.
2. **Every payer retried.** Questions with their notes took 64 to 82% of the treasurer's two relays from hour 8 on.
3. **The treasurer sent at SF10.** Those two relays were dear, and a handset counts its own airtime as nearly free. So it reached past them at 0.8 s a frame, with six receipts in each at most, and told about 140 payers an hour.
4. **Its share of a relay** is 8,000 bytes and 1,200 an hour. The receipts are 22,000.

Single runs of `dues` 1, forked as the first payment is made. The last is made at hour 5.

| | unpaid, and payers not told, at hour 11 | payments |
|---|---|---|
| Before | 785, 3,148 | 15,122 / 27,899 / 33,805 |
| Slots one lag apart, and a courier with the notes (causes 1 and 2) | 431, 2,349 | 12,355 / 24,363 / over 26,951 |
| And a backlogged handset priced as a relay, with full frames (3) | 234, 1,127 | 10,571 / 18,243 / over 26,703 |
| And slots two lags apart, with four times the share (4). Not kept, since it gives a flooder as much | 0, 4 | 10,704 / 14,712 / 19,787 |
| In its place, deliveries restore the share | 15, 306 | 10,704 / 14,690 / 19,691 |
| That, without the handset's price | 156, 2,739 | 11,236 / 20,089 / over 29,246 |

The price was then raised eightfold, since the treasurer still used SF10, and lags are remembered for six hours, since at four all the waiting payers asked at once. Neither that nor the full frames was measured alone.

| three lucks, to hour 17 | before | after |
|---|---|---|
| Payers not told | 2,170, 2,083, 2,251 | None |
| The longest wait to be told | Over 13 hours | 10.0, 10.0, 10.1 hours |
| p50 | 13,910 to 15,122 | 10,840 to 12,141 |
| p99 | 33,805 to 36,855 | 20,869 to 22,995 |
| Texts' p90, and those left | 7,663 to 8,050; 2 or 3 | 2,500 to 2,930; none |
| Relay ms a payment | 2,345 to 2,367 | 1,212 to 1,271 |

After those runs, a reading found that one lost showing, or one missed list of receipts, could make a payee seem to lag. So it now takes two batches, and nothing counts in a square or for a payee in the same village.
`burst` bore that out: the first form had a p99 of 165 to 170 s in four runs of six, for 42 to 144. The second has 39 to 183 s in fifteen runs, for 41 to 196. `wages` was the same, run for run.
With it, and the day's other changes to the mesh, one run of `dues` took 12,118 / 18,747 / 22,732, and every payer was told within 9.2 hours.

Weighed, and not built:

- **Waiting for word of a jam,** as an [earlier trial](away-from-market.md#dues-are-not-mended) did. It comes too late, and holds payments to everyone.
- **The ward merges and reissues.** It saves no receipt and no note, and those were the larger part. A village's own batch needs no second round of signatures.
- **A strict window,** opened by each list of receipts. A handset that missed the list would wait for good, and the villages' slots give the same rate.

## On valleys that were kept back

With real signatures and the day's other changes, `dues` left 1,306, 0 and 341 unpaid in valleys 21, 22 and 23, where 0.6.0 left 641, 12 and 10. Three faults were then mended:

- **A handset kept only 48 half-arrived parcels.** A showing with notes is several pieces, which two backlogged relays bring hours apart. In valley 23, 534 of 535 pieces arrived, and over 1,200 payments did not. The bound is now on bytes, at about the same memory. This was the cause.
- A showing with long notes could exceed a parcel, which the mesh drops in silence. A reader found that.
- The other payers' wait grew five times as fast as the clock, and ended only when the lag was forgotten, which in a jam was for all at once. It now ends three hours after any jam, or after 12.

| at hour 17, one run each: unpaid, and payers not told | valley 21 | valley 23 | valley 1 |
|---|---|---|---|
| 0.6.0, with real signatures in the first two | 641, 3,055 | 10, 2,238 | |
| The last two mends alone, counting those overdue | 1,467, 1,697 | 791, 1,244 | 4, 152 |
| All three | 0, 94 | 0, 0 | 0, 24 |

So valleys 21 and 23 are no longer kept back, and valley 22 was not played again. **The aim of 12 hours is missed for some payers' receipts.** They have most likely missed their list, and wait out the jam.
A till's sweep now also fetches payments whose showings are still queued. In valley 1 a payment then costs the relays 1,838 ms, for 1,237 before the sweep and these mends.

## Other days

Three lucks each, before the reading above. With the cold start's hold alone, `market-day` 17 gives the very same figures. With the changes for `dues` it takes 44 / 71–73 / 103–106, for 44 / 72–73 / 104–107.
Two figures were worse in all three lucks, and were not traced: its texts' p90 by 4%, and the longest wait to be told, at 8,349 to 9,612 s for 5,214 to 5,855.

One channel is as it was. Every payment ends, and the longest takes 9 to 11 hours. Up to 15 texts of 100,000 are left at hour 36, for up to 8. Nothing was built for it.

## What is left

- **`dues` is bound by the treasurer's relay.** A payment with its note is about 18 bytes, so 4,000 need four hours of one relay's budget. The first hour is lost to the lone showings of the first ten minutes, whose timeout is 20 s however far the payee.
- A payer who misses the list of receipts waits for up to 12 hours, since neighbours are not asked.
- Two cold markets in nine left a dozen payments at hour 4. They were not traced. Hundreds of balances are still unchecked then.
- No test covers the backlogged handset's price, or that a relay credits what it delivers. Only the share's arithmetic has one.
- A payer who comes home without its certificate is sent the whole batch by its ward. That was the largest cost after the close before the fix, and may be on other bad days.
