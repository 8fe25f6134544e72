# Twice the trade, and four valleys

**Problem.** `market-day-double` took 1,527 s at p50 and over 15 hours at p99. By its bound the relays could carry it.

Each figure is one run of one valley, with stand-in signatures. It is the valley that the faults were found in.

## What collapsed

Once batches queued, each payment got dearer, in two ways.

1. **A longer chain repeated the orders before it.** A shopper's next payment went into the next batch with the whole chain, so as not to wait for the first certificate. Behind a queue of 20 minutes a shopper buys several times, and about a third of the queue was such twins.
2. **A batch of mostly twins drew their certificate.** That is up to four frames at every hop back. Certificates of over 70 bytes from relays took 468 s between 08:30 and 10:00, and the batches themselves 483.

| each row adds to the one before | until | p50 / p99 | unpaid then | relay ms a payment |
|---|---|--:|--:|--:|
| Before | 10:00 | 1,092 / 4,412 | 7,763 | 225 |
| Twins in a market's batch get a second vote, and so a seal | 10:00 | 810 / 3,258 | 3,297 | 169 |
| Before | 12:00 | 1,042 / 8,932 | 3,380 | 196 |
| Behind a queue of a minute a chain waits, with that second vote, and with proofs of takings that wait for airtime | 12:00 | 68 / 1,352 | 121 | 157 |
| At `c6d4e909`, with the level interval and other work | 15:00 | 60 / 1,088 | 0 of 45,205 | 183 |

The rush's p99 is then 1,485 s. Texts wait 28 minutes at p50 while trading, and 2,402 were still waiting at 15:00. About 4,800 more payments were beyond their payers' credit, and are left out: a refusal waits for the market's end.

**A wrong guess** was that payers gave up on their aggregators and offered again. There were only about 50 such tries by 09:15.

## Past the knee

That day's payments were scaled by `harrow scale`, and played at `c6d4e909` until 10:30. The counts are those that `harrow bench --loads` plots.

| times `market-day` | most offered in an hour | most completed in an hour | p50 / p99 so far | relay ms a payment |
|--:|--:|--:|--:|--:|
| 1 | 6,525 | 6,538 | 54 / 375 | 241 |
| 2, to 15:00 | 12,236 | 12,354 | 60 / 1,088 | 183 |
| 3 | 18,298 | 15,262 | 797 / 4,776 | 119 |
| 4 | 25,160 | 13,613 | 1,849 / 6,717 | 131 |

So the knee is near 15,000 an hour, and the curve falls by 11% beyond it. That fall was not traced.

## A node's costs

Copies of one `ordinary-day`, with 5% of payments and texts crossing, until noon. The example `valleys` plays them. Each cell is the mean and the most.

| valleys | a relay's airtime, s | for upkeep | a handset's airtime | a relay's disk, kB | a handset's | pairings in a handset's busiest hour | the charter, MB |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 72, 146 | 2.6, 8.9 | 12, 85 | 2.5, 8.1 | 1.8, 16 | 8 | 1.0 |
| 2 | 108, 184 | 3.4, 7.9 | 18, 91 | 2.6, 6.5 | 1.8, 16 | 8 | 2.1 |
| 4 | 119, 190 | 2.9, 7.7 | 19, 98 | 2.6, 12 | 1.8, 17 | 8 | 4.3 |
| 4, none crossing | 100, 165 | 3.4, 10 | 16, 87 | 2.8, 8.0 | 1.8, 16 | 8 | 4.3 |

Disk and checking do not grow, and upkeep hardly. **Three things do.** Every node holds the whole charter. And a valley's wards sign 3.4 times as many drafts in four valleys as in one, as they ask more wards for totals.
A relay's airtime rises by two fifths even with nothing crossing. That was not traced: a joined valley also has six wards for five. Local payments' p90 is 12, 16, 52 and 28 s in the four rows. Memory beyond the charter was not measured, and nor was a market day.

## Batches between markets were priced, and not built

With 5% crossing, a valley sends 1,250 payments to the next. Showing each its batch costs 6.5 s of relays' airtime or more, or 8,000 s, where a whole market's payments take about 6,000.
If each ward reissued its crossing payments every five minutes, there would be 430 certificates of three orders, at under 5 s each. That is still a third more airtime, and most of the budget of the relays at the join, before any receipt.
