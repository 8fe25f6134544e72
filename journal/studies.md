# What two whole prototypes taught

Two complete systems were built beside the product, on its medium, to find a design that carries a realistic market day. One routed everything hop by hop
under backpressure. The other had relays publish a stream of batches for each ward. Neither is in the repository. Their figures are single runs that were not repeated here.

| payments' p50 / p99 | `market-day` | `real-day` | `real-day`, valley 6 |
|---|---|---|---|
| d44d5b49 | 61 / 179 s | 11 min / never | 11 min / never |
| Routed | 46 / 185 s | 60 / 672 s | 85 / 2,506 s |
| Streams | 54 / 281 s | 73 / 513 s | 93 / 692 s |

Both kept the market trading, and neither could replace the product: each reached 7,000 lines without liars, unlocking or sales, and most of their days ended with work left.
With [the second design](second-payments.md) that makes four rewrites that lost. So mechanisms go into the product one at a time, and each is measured there.

- **The collapse is a loop in the ledger's messages.** A payment whose payer had left cost about 25 prompt ones, which emptied the relays, so that more payers left unpaid. Better routing alone does not break it.
- **A backlog must get cheaper for each item.** Lists of missed takings drained a storm, and single certificates never did.
- **A retry needs one owner.** Whenever a crowd could ask, and overhearing was to suppress the duplicates, the suppression failed just when the channel was full.
- **Measure the links.** On a wrong survey, measured links cut the slowest 1% from about 1,400 s to 500 s.
- **Aggregation belongs on handsets.** Relays that aggregated spent half their budget on sending batches.
- **Hop acks, headers and hop retries** took 45% of the middle relays' airtime.
- **An order's bits are the dearest.** Sixteen more took the median from 62 s to over 200 s.
- **Every design fitted the valleys that it was tuned on,** and a run that stopped early flattered a harmful change. Hold valleys back, and play to the end with texts.
