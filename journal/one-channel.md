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

The channel binds, and the dials hardly matter. With **two channels** the whole day was clean: payments 146 / 1,017 / 6,166, texts while trading 5,686 / 24,406 / 50,373.

## After the market

About 2,700 payments are taken home unmade, or made and not known to be. Each costs the relays about as much as a whole batch did.

| | commit | payments | never completed | texts never delivered |
|---|---|---|---|---|
| A certificate is shown again every 25 minutes, and after 12 hours as on any day | | 1,174 / 36,683 / never | 795 | 13,562 |

Relays were still at their limit 22 hours after the close. A third of their airtime went on certificates that were already in some queue.
