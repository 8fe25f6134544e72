# Handing a batch over, between shoppers

## The problem

A fault in the rush cost hours, and we took the cause to be work that leaves the square. This is one of two forms that were built against that: aggregators stay shoppers, and no work goes home with them.

All runs have stand-in signatures, and none has the round's other changes. But for the whole days, they are stopped at 11:00 and **each is one run**. Luck alone moves a p99 twofold, and the count of unpaid fivefold.
*Failure* 17 and 18 and *real* 18 are the reference generator's `real-day-failure` and `real-day`, and *forked* 3 is `real-day-forked --seed 3`.

| the slowest hundredth before the change | failure 17 | forked 3 | real 18 |
|---|--:|--:|--:|
| Longest phase: unsigned | 61% | 70% | 27% |
| Behind the payer's own earlier payment | 77% | 96% | 70% |
| Held for the market's queue | 24% | 38% | 3% |
| The payer left the market | 74% | 86% | 4% |

So on the hard days the tail was not a batch that went home, but a *second* payment that did, unsigned. On the mild day it was the pacing queue after the rush, and leaving had no part in it.

## What was built

The commit is *Keep a market's batch in the square, with two standbys*.

| part | how |
|---|---|
| Standbys | The first two willing payers stay on the rendezvous channel and keep each offer. On silence the first that is still there sends the batch, and an aggregator who has left sends nothing. [The earlier standbys](departures.md) had only a closed batch, and most aggregators leave while they gather |
| Addenda | In a backlog a later payment is signed at once and said aloud. It joins the queued batch. If that has left, the standbys keep it, and offer it once the certificate is out and its payer has not |
| No hold | A shopper's payment no longer waits unsigned for the queue, but on a narrow band |
| Merging | Among dry relays one batch gathers until the queue has nearly run down. Nothing is moved between handsets |
| Resending | A lost batch waits at most a minute for its turn, and a stale one is stamped again |

No order or relay's frame gains a bit. A roll call gains one bit as a rule, and three bytes while it names the standbys.

## Steps

Each cell is p90 / p99 in seconds, and the payments that were unpaid at 11:00. Each row has the changes of those above it.

| | failure 17 | failure 18 | forked 3 | real 18 |
|---|---|---|---|---|
| Before | 2,413 / 5,672, 1,529 | 1,471 / 5,311, 302 | 1,606 / 3,873, 1,029 | 120 / 408, 65 |
| Standbys, addenda, and a minute's wait for a lost batch | 1,751 / 4,826, 495 | 1,466 / 5,435, 304 | 1,253 / 3,913, 650 | 152 / 529, 47 |
| No hold, timeouts of 240 s at most, and a batch of under a frame stays open | 1,274 / 3,339, 444 | 2,349 / 6,771, 742 | 1,354 / 3,796, 1,357 | 171 / 665, 57 |
| Stamped again, and half of the frames from the third sending. In real 18 only half a frame stays open | 1,253 / 3,577, 331 | 2,811 / 6,317, 1,572 | | 113 / 536, 50 |
| One batch for the whole queue (*pushy*) | 1,876 / 5,640, 850 | | 960 / 2,143, 628 | |
| Timeouts and single frames as before (*gentle*, which is the one kept) | | 2,323 / 6,984, 1,186 | 1,245 / 2,850, 1,098 | |

The steady figure is the mean wait unsigned: 284 s became 41 to 84 in failure 17, and 170 became 20 to 53 in forked 3. Part of that only moved, since a payment that the standbys keep counts as *offering*, which rose from 7 s to 46 to 117.
The relays' time for a payment fell by a tenth in failure 17, and not at all elsewhere.

## Whole days

Three lucks each, played to the end. Each cell has the three in the same order.

| | p99 before, s | gentle | pushy | relay ms a payment, before | gentle |
|---|---|---|---|---|---|
| Failure 17 | 15,020, 10,678, 48,019 | 4,454, 11,243, 12,629 | 7,620, 34,907, 2,855 | 594, 528, 753 | 481, 510, 491 |
| Failure 18 | 4,714, 8,108, 14,001 | 11,730, 12,067, 8,820 | 10,267, 9,305, 10,979 | 416, 423, 537 | 485, 443, 430 |
| Forked 3 | 8,871, 5,756, 9,075 | 3,151, 2,036, 2,913 | 2,287, 2,105, not ended in time | 410, 376, 404 | 368, 339, 356 |
| Real 18 | 353, 363, 311 | **374, 440, 656** | | 376, 375, 379 | 360, 375, 364 |
| `real-day-spread` 3 | 249, 163, 352 | 188, 181, 199 | | 354, 345, 352 | 355, 351, 349 |
| `market-day` 17 | 107, 104, 106 | 100, 103, 101 | | 359, 359, 347 | 348, 343, 355 |

- The forked valley's p99 falls to a third in every luck. Failure 17 is cheaper in every luck, and leaves 877 to 1,766 texts for 2,576 to 8,449.
- Failure 18 shows no gain, and its median rose to 75–86 s from 65–86.
- **Real 18 is slower in all three lucks,** at p50 too (51 to 54 s for 49 to 51). In the one rush that was traced, of an earlier step, the slow payments had waited in the pacing queue, or for a long certificate. Which part does the harm is not known.
- **The aims are missed,** but on the spread market's p99 and on `market-day`. Every one of these days still has a payment of over an hour.

Gentle was kept over the other form, in which stalls keep the batches and which did not beat the base. Pushy is no better beyond luck, and has two more rules.

## What failed

| tried | what happened |
|---|---|
| A later payment follows a batch in flight in another batch, even behind a queue | Up to 38% of the orders sent were repeats. At 10:00 failure 18 had 1,923 payments overdue for 701, and forked 3 had 1,245 for 916. A dry relay's cost goes by the byte |
| The aggregator acks each addendum | One ack in 12 s is by our count nearly half of what it earns, and it needs that for the certificate |
| A takeover after two missed words and three quick questions | An aggregator is deaf for up to 105 s after each sending, so standbys took over from live ones. They now allow for that, and give way if it is heard again |
| The aggregator repeats its own order for the standbys as an offer | An offer contends for the channel, and the roll calls behind it went stale. A rush then had four aggregators in one room, one of whom then offered 68 orders again. It is a message of its own now |
| Only a batch of under a frame stays open | It seldom came to that: a batch closed as *full* at one frame, since a second would not fill by the time that it planned to leave. Addenda then spilled into a second frame, which is the dearest length |

## What the traces showed

- **Once work stays in the square, the tail is the queue.** Of the payments that took over half an hour, about two in three had a payer who was still there. They waited for a batch that was stuck, or behind one.
- **The pacing queue is not first come, first served.** An aggregator that has waited has heard the losses, and so works with a gap of up to nine minutes. One that comes out of the room has heard none, and leaves at once. One batch of 137 orders had no turn for 27 minutes.
- **A witness that has restarted casts no vote under an earlier stamp,** and says `Misdated` once. In failure 18 one batch was sent eleven times in 50 minutes, while some new ones came back at the first try. We put that down to this rule from the code, and did not trace the witnesses. Stamping again has no measured gain, and it repeated batches whose votes were only slow.
- **A long certificate is poorly heard.** Its aggregator has spent its airtime on the batch. After one of 161 orders over 70 came again in later batches, and a standby that has missed it sends the whole batch again.
- **A chain holds four orders.** In a wait of half an hour a shopper's fifth still goes home unsigned.

## What it costs when an aggregator leaves

One with no standby sends its batch within seconds of noticing, as before. With a standby the payees wait for that one to notice the silence: the story allows 80 s where it allowed 5.
If both standbys have gone too, the orders are late payments, and the story allows five hours.

A model, reading the change, found two things that a cheat could do, and both are mended. False roll calls kept a standby in the room without end, even in a village. And a forged chain
whose signature was no point, once a standby offered it, lost that standby's own batch. One thing is left: a standby that has asked to release its own order still sends it if it takes over, so the release can come too late.

## What it does not make needless

Late payments and their slots stay, for a fifth order, a narrow band, and a batch whose holders have all left. So does sending a batch from home, for one that has no standby.
