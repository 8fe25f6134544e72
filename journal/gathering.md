# Gathering orders into a batch

**The problem.** An order with its signature is 57 bytes, and in a batch it is 4. The relays round the market cannot even ack
25,000 single orders. So the adding up must be done before any relay is troubled, by handsets, which nobody may trust.

| | commit | what happened |
|---|---|---|
| Offers on a timer, to any clerk heard of | `91a09ba` | Offers were 79% of handsets' airtime and mostly collided. Repeats made it worse |
| Offers answer a clerk's roll call | `af80c53` | Stable: a crowded room slows down. But a clerk sat in the room for a whole headway, and missed the certificates called meanwhile |
| A timetable from the clock, with wards in turn | `0987694` | Payers are in the room for seconds. Before the relays ran dry, p50 and p99 were 40 and 77 s at a headway of 60 s, and 58 and about 125 s at 80 s |
| Chains: a payer's next three orders go with the first | `abd1552` | 18% of the rush had waited a whole batch behind their own last payment. p99 fell from about 125 to 100 s |
| A thin batch waits for the next departure | `f2f4c76` | Batches went from 15 orders on average to 26, and the five relays round the market from about 120% of their budget to 88%. p50 rose to about 85 s |
| A crush disperses | `f2f4c76` | See below |

All the figures are `market-day` without its texts, in the first 40 minutes of trade, one run each.

**Fixed or self-clocking?** Both, in the end. A payment leaves at once when nothing is overheard. The headway goes to 20, 40 and 80 s as
trade and scarcity rise, and from there it is the batch that must be full and not the clock that must have run. A longer fixed
headway was worse than it looked: at 160 s most wards filled one frame and half of another, so batches fell by only a fifth.

**The rush** brings 1,700 payments in 160 s. Frames that collide sound like silence, and silence told a payer to become the clerk. One ward's
room had 160 clerks, its channel was offered 270% of its time, and 20 minutes later they all gave up and sent 500 batches of one to
four orders. Now a payer who has heard many rivals leaves, and comes back up to eight departures later, by chance; one who has heard any
is unlikely to take silence at its word; and the mesh drops a room's frame that is 3 s old. The same room then had 11 clerks at worst,
and closed batches of 29 to 32 throughout.

## A clerk for each batch

The timetable made a payer wait for a departure even when they were first, and each rule for a jam had needed another. It was replaced (`4100407`): whoever finds the
room empty stays as clerk, and the batch leaves a headway later or when full. That clocks itself, and bounds every payer's wait by one headway.

With three times the duty cycle and a headway of 40 s this gave 27, 44 and 57 s at p50, p90 and p99 before the rush. At the true duty cycle it had collapsed by 08:20. So the design
could meet the targets, and the airtime cannot. The headway is now 19 s for each ward in trade, less the round trip, since each ward's seals come in by the same relays.

A room takes about 3.3 offers a second, and the largest ward makes 4 at the peak. What keeps it from choking:

- The roll call has the first slot after any frame, and an offer's backoff doubles. Without both, clerks multiplied.
- A clerk answers after a random fifth of a second. Two who answered together were never heard (`2902a0b`).
- Nobody leaves alone because of a crush, and a late clerk still stays a third of the headway. Single orders cost a tour each, just when there was least to spare (`0cdd887`).
- A stallholder waits outside, and listens in the room only once its offer has gone. It had been missing its own customers' certificates (`e5c38b8`).

Tried and taken out: a stallholder who was refused for want of funds went again alone. As its own clerk it was deaf for longer than it saved.

**Not built.** Wards sharing one signature: at a headway of 60 s it would have saved about 19% by count of bytes, and their routes part at
the first hop. Batches of two frames: they halve the tours, but a certificate is also the evidence of a credit, which would double.
