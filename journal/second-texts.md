# The second design's texts

## Where it stands

On a market day the second design's texts and payments do not fit together, and that is one reason why it is not in service.
With texts, payments' median wait in the market's first hour rose from about 80 s to about 150 s, and a sixth of them were unpaid at its end.
The work below is in the history at `ce6b157`. No market day with payments was run to its end.

Figures are one run each on the reference valley. "Texts alone" is `market-day` with its payments taken out. "Cold" means that every
conversation needs its handshake, as after a real start.

## Where the airtime went

An ordinary morning, to 11:07 and with no handshakes, cost the relays 4,200 s for 28,000 texts: 1,260 s of texts with their labels, 1,430 s of
frames' preambles and headers, 610 s of beacons and load reports, 470 s of hop acks and 230 s of end-to-end acks. Texts' p50, p90 and p99 were 1, 20 and 99 s.
From a real start they were 1, 70 and 670 s, and most of the added airtime was the ledger's questions after a restart, not the post's.

On a market day, texts alone filled the fourteen busiest relays to 90% or more. By 10:00 they had cost 4,350 s with no handshakes and 4,900 s cold,
where the prototype spent 2,300 s. No one cause made the difference: there were a third more sendings of texts, twice the frames, twice the hop acks and twice the reports.
About 16,000 pairs of members exchange the day's 100,000 texts, and each pair's first text crosses the valley three times.

## What was built

| commit | change | texts alone, cold |
|---|---|---|
| `902aadf` | Before | 4,406 undelivered at 11:07. Location updates took 270 s of the relays' airtime, before frames' overhead |
| `94be30d` | A handset's life is its first nonce, so a greeting and two proofs enclose nothing | (in the row above) |
| `f718a3e` | A packet is paged at home and then, while relays say that the market is open, at the market. Only a handset that is elsewhere sends updates | 4,218. Updates took 4 s |
| `490c328` | One retransmission timeout in the post, which follows the load. A probe or lone ack is keyed, and a newer one or an answer takes it back | Probes before 10:00 numbered 138 |
| `ce6b157` | A text waits at its source unless the queues on its way are shorter than a limit that it draws at random | 4,269, with no travellers |
| the same | Handsets keep spare copies of texts that they overhear, and bring them home | 3,790 |
| the same | And to the market | 3,297 |
| the same | With the limit at 40 to 320 s, not 100 to 800 s | 3,021 |

By 10:00, 2,616 texts were undelivered before admission and spares, and 1,470 with them, once a relay spoke to the market only on the common channel and
crowds repeated their acks. On the trade channel only 4% of a relay's sendings to the market had been acknowledged.

A timeout that grew to six hours left texts undelivered in 4 of 20 seeds of `hamlet-rush`, since a relay that restarts loses what it holds. With 3,000 s at
most, and the count of probes forgotten once the load has halved, 19 seeds were clean and one had a text unacknowledged.

## What did not help

Undelivered at 10:00, against 2,616:

| change to the routing of texts | undelivered |
|---|---|
| A fifth of the price for a hop's risk of failure | 2,472 |
| And cheaper handsets and delay | 2,589 |
| And hops from crowd to crowd anywhere on a path | 2,776 |
| And hops to a higher rank for 0.3 s, not 5 s | 3,130 |
| Relays hold packets longer to fill frames | 2,704 |

One lookout in 16, not in 4, made no difference. `068aa6d` broadcast the spares without acks, and had every relay keep its whole reserve while a market is open.
It failed three of the network's tests and was taken back. With it, a whole day of texts alone from a real start gave 53 / 5,426 / 39,260 s (p50 / p90 / p99) for those
sent while trading, and cost the relays 36,000 s. The relays were still busy at the end, and 308 texts were undelivered. The cause was not found.

## Why texts hurt payments

**We guessed** that it was the relays' airtime. But in the market's first hour, texts were turned away from the busy relays and took under a tenth of the airtime, and
payments still fell behind. The harm is on the common channel in the square. A relay's reply to the market was acknowledged at once in 86% of sendings without texts,
and in 48% with them. The relays that have airtime to spare are too faint to be sensed there, so any handset that speaks during their 300 ms frame spoils it.
Texts added about two frames a second to that channel: half were for lookouts, and half the market town's own.
Texts on the trade channel alone did no harm that one run could show.

The next step would be to keep texts off that channel. If lookouts took turns by the clock, every reader could be paged on the trade channel.
The market town would need the same. The first design's [corners](corners.md) solve the same problem.

## The handshake cannot be skipped

A first text could be stored at once if the reader had never heard from its sender. But a reader cannot tell that from having lost its disk. If both ends lose theirs
while a text is delayed, that text would be stored after a later one. A story in `crates/post/tests/stories.rs` shows it.
