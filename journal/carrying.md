# Texts that wait at their source, and travellers who stop on the way

**Problem.** On `market-day` half of the texts sent while trading took over 10 minutes. On `real-day` shoppers stop on the road, and a bag kept a piece for only 50 minutes,
so most pieces that were handed out went by relay as well, after their reader. [by-hand.md](by-hand.md) has that design.

| part | before | now |
|---|---|---|
| Who keeps a copy | Those who heard a frame sent for that purpose, for 50 minutes | Those who overhear an ordinary try, for four hours and through stops |
| How copies are called back | A manifest in word of a move, by relay | Reports in earshot, which travellers take with them |
| Where a piece waits | Parked on a timer, often at a relay | At its source or with its reader's neighbours, while a market is on |
| A faint last hop | The relay repeats it | Neighbours forward it |
| A probe | One timeout at any distance | One more for each 5 km, and 8 hours while a market is on |

## What it gains alone

One run each to the end, with stand-in signatures, on top of [link-state.md](link-state.md). Every promise held in all four.

| | before | after |
|---|---|---|
| `market-day`: texts sent while trading, p50 / p90 / p99 | 635 / 11,048 / 23,414 s | 278 / 7,233 / 17,105 s |
| payments, p50 / p99 | 53 / 197 s | **56 / 359 s** |
| airtime of relays, and of handsets | 29,991 s, 166,539 s | 27,154 s, 185,423 s |
| `ordinary-day`: texts, p50 / p90 / p99 | 2 / 64 / 279 s | 1 / 55 / 196 s |
| payments, p50 / p99 | 6 / 36 s | 6 / 27 s |
| airtime of relays, and of handsets | 23,613 s, 90,579 s | 21,639 s, 100,414 s |

That costs the mean handset 6 s more of sending on a market day. The parts were not measured apart.

In those runs a text in the square had to find the common channel clear twice, and not four times. Payments' p99 was worse, though one run cannot tell that from luck, so it is four times again.
Alone, this does not keep `real-day`'s rush from jamming: 200 payments were overdue by 10:00, as without it.
