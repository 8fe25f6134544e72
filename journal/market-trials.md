# Five studies of the slow market

`market-day` took about 79 s at p50 and 1,650 s at p99, and `real-day` up to three hours at p99. Five studies asked why, and
what would mend it. All are of `4d874f1c` with stand-in signatures. Waits are in seconds, as p50 / p99, and luck alone moves a
p99 fivefold. Their code is in the commit *Keep the code of the market trials*, as patches against `4d874f1c` in
`journal/market-trials/`. It has global switches and no tests, and the next commit removes it.

| study | verdict |
|---|---|
| [A cheaper rush](#a-cheaper-rush) | Won: 62 / 184. The goal of 30 / 90 was still missed |
| [Why a queue becomes hours](#why-a-queue-becomes-hours) | Three small patches won. Custody at the market lost on the air, and won only as an oracle |
| [Rounds, with no ledger](#rounds-with-no-ledger) | Seats by the market gave 11 / 23, which proved far too kind |
| [Seats by the market](#seats-by-the-market-in-the-product) | Lost |
| [A market account](#a-market-account) | Lost on paper, and was not built |

## A cheaper rush

Payments waited for relays to earn airtime. A rush's payment spent 173 s queueing, 156 s gathering or in batches that were made
anew, 49 s unsigned and 21 s offering, and only 29 s on its round trip. The rush's batches cost the relays 230 s, against a bound
of 70 to 84 s. And the jam began before the rush: urgent checks at the opening started refreshes of totals, which cost 161 to 339 s.

These rows cover the opening and the rush in valleys 5 to 7. The second row is in all later ones.

| change | runs | p50 / p99 | orders a certificate | relay ms a payment |
|---|--:|--:|--:|--:|
| None | 3 | 206 / 1,626 | 20 | 240 |
| No refresh on market day (`rush-1`) | 9 | 76 / 1,103 | 20 | 212 |
| Batches of up to three frames | 6 | 73 / 907 | 50 | 189 |
| The same, with a handset's burst at 80% for 40% | 6 | 73 / 693 | 49 | 174 |
| The same, with frames 7 s apart for 3 | 3 | 74 / 581 | 51 | 172 |
| Sale tags cut to 7 bits | 3 | 68 / 603 | 25 | 195 |
| Tags cut to 3 bits | 6 | 67 / 358 | 28 | 171 |
| No tags or links | 3 | 63 / 299 | 31 | 166 |
| Three frames, the larger burst and 3-bit tags | 3 | 66 / 295 | 53 | 156 |
| 3-bit tags and unlimited credit, as a bound | 3 | 55 / 158 | 29 | 156 |

Over whole days the best mix (`rush-2`) gave 61 / 207, 66 / 190 and 60 / 160. Tags that are only cut short are unsound, which
led to [leases](leases.md). Evidence of takings was 17 to 29% of the ledger's airtime, and without it the p99 halved.

What lost, in three runs each:

- A parity frame cost 184 ms a payment for 179, and was no faster.
- Closing long batches after 25 s for 45 s gave a p99 of 478 for 295. A relay's burst of 70% gave 617 for 300.
- A one-frame Merkle proof in place of a whole long certificate gave 610 for 605, and 287 for 295. The path is as long as a short certificate.
- Twice the trade still jammed: the p50 was 543, or 273 with four frames. With rain and faults the p99 stayed over 1,600 (one run).

## Why a queue becomes hours

We expected congestion collapse, and there was none: throughput was a sixth under what the relays could carry. The hours came from
payments that left the market, over half of them unsigned behind the payer's own. And 14 to 17% of orders were in two batches at once.

`real-day` in valley 6, to 15:00, one run or two:

| change | p99 | over an hour | paid in the hour after the rush |
|---|--:|--:|--:|
| None | over 11,500 | 496; 411 | 4,658; 4,861 |
| No new offer until later batches have left (`late-1`) | over 5,576 | 312 | 4,896 |
| Only the batch that has a chain may lengthen it (`late-2`) | 2,331; over 4,477 | 201; 263 | 5,175; 4,962 |
| Show a late certificate at the stall, and not at home (`late-3`) | over 8,000 | 472 | 4,625 |
| No holds in the square | over 13,685 | 585 | 4,647 |
| Slots always ten minutes apart | over 16,438 | 2,476 | 4,180 |
| Closed batches are handed to a stallholder (to 13:00) | over 8,547 | 835 | 4,558 |
| The three patches, and payees hold and offer later orders | over 5,266 | 316 | 4,728 |
| Oracle: one queue of single orders for each ward | 2,268 | 164 | 5,232 |
| The same, with every order signed at once and no holds | 2,065; 1,751 | 10; 7 | 5,550; 5,356 |

The three patches together cut the payments over an hour by 38 to 61% in six runs. Handing over closed batches failed because a
summed signature cannot drop a twin. With payees' custody as well it truly collapsed, to 2,830 paid, which was not traced.
The oracle (`late-4`) has a keeper that misses nothing and never dies, and its orders are unsafe, since none covers the one before.
Even so it leaves 15 to 55 minutes of plain queue, which only cheaper batches remove.

We blamed the failure day on the dead relay, and it is mostly the rain. Of 5,657 orders certified in the hour after the peak, the dead
relay takes 403, a blackout none, and 3 dB of rain 1,134. Word of the death within 10 s would win back 5%, so that was not built.

## Rounds, with no ledger

A separate simulator, with perfect clocks and no funds, restarts or cheats, tried two designs with timetables. Its code is not kept here.
Figures are medians of six valleys.

| design | p50 / p99 | busiest relay | with rain and faults (one valley) |
|---|--:|--:|--:|
| Seats near home, blind timetabled hops, a round in 45 s | 41 / 141 | 64% | 48 / 2,198 |
| Seven seats in earshot of the market, a round in 15 s | 11 / 23 | 68% | 13 / 63 |

The first lost because a blind hop never learns that it failed. With links known to 2 dB it gave 57 / 1,608, and planned from the survey
half of the payments were never made. The second was recommended, wrongly, as the next study showed.

Its figures for gathering still stand. On four channels at SF7, where 37 offers a second would fit back to back, ALOHA took 2, slotted
ALOHA 5, carrier sense with each payer's own backoff 13, carrier sense with the aggregator's window 17, and turns by number 23.

## Seats by the market, in the product

Runs end 20 minutes after the rush (`seats-trials`). A percentage in place of a p99 is the share that was still unpaid.

| design | p50 / p99 | the seats' budgets |
|---|---|--:|
| Seats near home | 80–92 / 1–3% | |
| One ward by the market, and nothing else | 727–995 / 30–37% | 90–96% |
| A direct vote every 15 s, with no brake | 76–94% unpaid | 99% |
| Five voters in slots, a round in 24 s | 26–28 / from 277 to 11% | 75–99% |
| The same, over one whole market | 36 / 1,293 | spent by the third hour |
| Seven seats whose links were raised to hear the whole square, 30 s | 26–30 / 144–1,725 | 70–91% |

The study without a ledger had missed that a seat needs every certificate, so none can be faint, and that checks, acks and catching up
add up to a quarter to the votes. No valley had seven such seats, and with five one dead relay stopped the market. Texts did gain, from
340–420 s to 40–60 s at p50. These runs had oracles for the rounds' start and the seats' reserves, and were tuned on the valleys that they played.

## A market account

To keep witnesses near home and still pay by the market, each member could have two accounts that look like one. This was only calculated.
With 75% of the limit at the market, topped up when low, 0.15 to 0.5% of payments would wait for a transfer. But it is about 3,700 lines
in ten crates, mostly in restoring, repeats, refunds and checks, where a quarter of past bugs were. Letting each member choose gains
little: if 5% keep seats near home, 36 to 42% of the batches remain. It also assumed that seats by the market win, and they did not.
