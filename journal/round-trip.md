# Where a batch's airtime and seconds go

**Problem.** A batch cost the relays 3.1 s and took 21 s, so a ward could afford about one a minute. The aim was half the airtime, and 15 s at p50.
**The time was reached, and the airtime was not:** it is about the same for a batch of one frame. [Long batches](long-batches.md) make an order cheaper.

All figures are of `market-day`, valleys 5 to 7, one run each, with stand-in signatures and the texts from 07:38 on. They count one-frame batches of six payments or more before the rush:
580 to 750 in a row. Rows that should not differ move by about 70 ms and half a second. Every frame was traced to its batch by a probe, which is in the commit
"Keep the probes and switches of the round trip's trials".

## The airtime

The bound is the fewest relay frames over the true links, by hand from a shortest-path search with echoes: about 2 out and 3.4 back, one call and four steps.

| relay ms a batch | bound | before | after | where the rest goes |
|---|--:|--:|--:|---|
| Way out | 550 | 747 | 772 | 2.2 frames on the way. 0.4 more were forks, most of them after the batch had arrived |
| Its retries | | 143 | 137 | 0.36 frames were needed. In 0.21 only the ack had been lost |
| Call | 275 | 271 | 271 | |
| Votes | 500 | 555 | 549 | A sixth voter after an objection, and forks |
| Steps sent again | | 54 | 70 | Over half had been followed, unheard |
| Way back | 445 | 610 | 643 | 3.7 frames on the way, and 0.7 in forks |
| Its retries | | 123 | 123 | A quarter on the last hop |
| Hop acks | | 169 | 190 | |
| The batch, for seats that missed it | | 353 | 263 | One question a batch. A ward spans three villages, and no echo covers it |
| The aggregate vote, for the same | | 88 | 106 | |
| All | **1,770** | **3,124** | **3,135** | |

So the bound is 57% of the cost, and half was never to be had on these paths. The rest is in ten places, none over 11%. The busiest eight relays have the same mix, and the twentieth
spends three quarters of what the first does, so prices already spread the load.

## The seconds

Of 20 s, 8 were frames and first copies. Later forwarders waited 5.2 s for their turns, retries took 3.3 s, and in the ward 3.7 s went on waiting for an echo, a question or a lost step.
Routes had been chosen by airtime alone. A delay had a fixed price, which was nothing beside that of a busy relay's airtime.

## What was tried

| each on top of the last that was kept | ms | round trip: mean / p50 / p99, s | |
|---|--:|--:|---|
| Before | 3,124 | 20.8 / 20.3 / 58 | |
| Aim the call at seats that have not overheard the batch, or save it. Drop twins on hearing it. Ask one voter only | 3,163 | 20.3 / 19.0 / 61 | Kept. Calls fell by 54 ms, all beside the market, and forks after arrival from 0.26 to 0.14. The sum is within the noise |
| Enter where most seats can hear, at 60 ms for each that cannot, with louder calls | 3,218 | 20.4 / 19.0 / 68 | Kept for long batches, whose repairs fell from 305 to 206 ms a frame. For one frame, what the ward saves the way out spends |
| The same at 150 ms, and no aim | 3,304 | 20.9 / 19.5 / 71 | Lost |
| Turns of 1.15 s for 1.8, waits in the ward of 2 s for 3.5, and a fork priced at 2.5 frames for 1.6 | 3,157 | 17.7 / 17.2 / 54 | Kept |
| A second's wait priced at 60 ms | 3,228 | 15.5 / 14.2 / 43 | |
| In its place: turns of 0.9 s, a later forwarder waits for one more copy only, and any seat is as good an entry | 3,361 | 16.8 / 15.7 / 58 | Lost: forks and acks |
| **A second's wait at 40 ms, and deputies** | **3,135** | **15.1 / 13.6 / 48** | Kept |

Some rows change several things, which were not measured apart. The price of a wait comes from the batch interval: 1% of a batch's cost, 32 ms, is worth about 0.4 s of gathering.
That makes 80 ms a second, and half of it is left to texts. Deputies made the copies of 88% of the frames that left the market in valley 6.

Two mends followed, on top of the new controller, whose batches are smaller and so not comparable with those above:

| | ms | round trip: mean / p50 / p99, s | |
|---|--:|--:|---|
| With the controller | 2,957 | 14.7 / 13.1 / 51 | |
| An aggregator stands down only on hearing its deputy's copy, with parts 3 s apart for 5 | 3,069 | 15.0 / 13.5 / 49 | Batches that nobody copied fell from 10 to none. The shorter gap gained nothing, and was dropped |
| **And no pause before a faint relay tries the lookouts again, with that wait priced** | **2,946** | **14.4 / 12.5 / 57** | The way back fell from 5.5 or 5.8 s to 5.2, which may be luck |

## Priced, and not built

| idea | why not |
|---|---|
| Handsets listening at SF10, to carry hops between villages | It saves one relay frame each way for a sixth to a half of the relays, by the same search. The other gaps have no such link |
| The first vote in the call's frame | Both fit only up to 13 orders, and it saves 50 ms. Adding the vote to the payers' signature would save 125 ms, but a witness must keep that signature apart |
| Votes from the far end back, so that the last voter is nearest the market | It saves a hop of the aggregate vote, and the far seats then miss it and ask |
| Telling the two that did not vote only after the market | About 280 ms. But when a voter died, its ward would wait an hour for one of them to catch up |
| Implicit acks | They were there already. The acks that remain are for forwarders that cannot hear the forward |
| Copies sent side by side by three residents | About 2 s, but a spot at the edge of earshot has one or two hearers |
| A second spot to echo the call | 0.4 fewer seats miss it, on paper: about 100 ms. It needs a field in the frame, and is the best that is left |

## Wrong guesses

- That the waste would be in two or three places. Each saving in one came back in another, since the choice of route already balances them.
- That repairs were collisions. They are geography: from the seat nearest the market, about 1.3 of the other six are out of reach of the best echo.
- That a busy channel meant a deputy had begun. It was a stranger's frame for one batch in 120, and the aggregator and its deputies all stood down.
- That the cost of a batch set everybody's wait. By then a relay lacked airtime for a payment under 3% of the time, and the seconds were the cheaper thing to take.

## What is left

One batch in 50 is still sent again, and one long batch in ten. About half of those had been certified, and the aggregate vote was late or lost.
No vote tells of a relay that only carried the batch out. [batch-cost.md](batch-cost.md) goes on from here.
