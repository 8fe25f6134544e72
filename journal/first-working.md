# The first working version

Commit `91a09ba`, tagged `first-working`. Later versions are measured against it.

It had wards, BLS sums and batches from the start, since the flow model said that nothing without them could be tuned into
working. Clerks took offers on a timer, a tour went from seat to seat with an ack at each, and every retry had its own clock.

| scenario, under `sim` | result |
|---|---|
| `hamlet-storm --calm` | Clean. Payments p50 2.6 s, p99 40 s |
| `hamlet-storm`, seeds 1 to 100 | 15 clean. The rest jammed and did not settle. No rule of money was broken |
| `market-day`, thinned at random to 2% (471 payments, 1,957 texts) | Clean, but p50 4.2 h and p99 14 h |
| the same at 10% | 2,050 of 2,355 payments never made |
| the whole `market-day` | 41 of 23,864 payments made, and 33,771 of 100,000 texts never delivered. 41 minutes to simulate |

So this version could carry **2%** of a market day, and that badly. On the whole day the relays sent for 70,657 s, of which 48% was
acks and 22% retries, and 82% of what handsets sent was retries.

**The wrong guess** was that it would be short of airtime by some factor, and slow in proportion. It was not slow; it stopped.
A relay that has run dry cannot ack, so its neighbours send again, and run dry in turn. Everything after this commit is as
much about what happens past the limit as about where the limit is: see [overload.md](overload.md).
