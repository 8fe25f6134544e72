# What texts get of a market's relays

**Problem.** While a market trades, a tenth of the texts take over an hour on `market-day` and over two on `real-day`, though the mean relay uses only two thirds of its budget.

Every sending of every text was logged. All runs have stand-in signatures and end at 14:00, and **each figure is one run**. Counts are of texts written from 08:00 to 13:00, to their first arrival.
A text still in flight counts with its wait so far, so each p90 is a lower bound. The switches and the log are a patch in the commit *Keep the trials of texts at a market as a patch*.

## Which texts are slow

At `2df44c62`:

| writer to reader | `market-day` 5: texts | over 1 hour | `real-day` 6: texts | over 1 hour | what they wait for |
|---|--:|--:|--:|--:|---|
| Home to home, under 7 km | 3,775 | 1,406 | 3,151 | 1,607 | A relay on the payments' way |
| Home to another's villager in the square | 2,177 | 870 | 1,868 | 1,093 | The same, and then a traveller |
| Home to home, further | 1,176 | 381 | 740 | 419 | Two travellers |
| Home to a neighbour in the square | 3,258 | 309 | 2,660 | 536 | A traveller |
| Square to a village | 5,500 | 287 | 4,608 | 407 | A traveller |
| Within a village or the town | 8,512 | 129 | 8,911 | 461 | **A relay next door,** after three tries in ten seconds |
| All, with the rest | 28,703 | 3,541 | 28,839 | 5,337 | |

The cut is not the ten busiest relays. Texts queue at twenty where payments take 40 to 65%, which is over the texts' limit of pace. There they have only their floor of 5%, **and their own upkeep eats that first:**
a lone ack or a beacon needs 50 ms of credit, and a frame of texts 330. Several such relays gave 5 to 7% to acks and beacons, and 1 to 2% to texts.

| relay seconds on `real-day` 6, 08:20 to about 12:30, but for payments | |
|---|--:|
| First tries of texts, and last hops that arrived | 490 |
| Lone hop acks | 270 |
| Beacons, mostly answers to hails at SF8 to SF10 that left after the handset had stopped listening | 220 |
| Texts that had arrived | 190 |
| Repeats; last hops to a reader who was away | 170; 150 |
| Word of moves, most of it by shoppers | 160 |
| End-to-end acks; the ledger | 140; 60 |

## Trials

`real-day` 6. Luck alone moved the payments' p99 from 200 to 900 s, so go by the counts. Several changes shared a run where they touch different counts.

| change | over 1 h | over 2 h | payments' p50 / p90, and the rush's | kept |
|---|--:|--:|---|---|
| None | 5,337 | 2,212 | 58 / 129, 70 / 124 | |
| A: a writer tries a neighbour again with backoff, any spot may pass on its last try, and shoppers send no word. With it, the hails mended and acks outside the floor | 4,701 | 1,778 | 61 / 137, 90 / 146 | But for the acks |
| A, and no limit of pace | 3,703 | 1,234 | 58 / 116, 72 / 183 | See below |
| No limit of pace, and a reserve of 55% of the burst for 80 | 3,880 | 1,114 | 61 / 158, 91 / 813 | No. The rush runs dry |
| The same, with texts' airtime hidden from prices | 4,358 | 1,452 | 58 / 140, 78 / 276 | No |
| A, and near texts go by hand and by relay at once | 4,645 | 1,155 | 58 / 126, 82 / 511 | No |
| Seven mechanisms off together | 5,546 | 2,422 | 55 / 107, 70 / 124 | Two are deleted |

- **Trying again** took the texts within a village or the town that were over an hour from 461 to between 44 and 83. Handsets send about 5% more.
- **No word from shoppers** took words' sendings by relays from 8,968 to 4,582. Relays had counted those words to know that a market gathers. They now go by word of the crowd.
- **Hails.** Their answers fell from 196 s to about 50. Holding acks longer for a ride saved nothing.
- **By hand and by relay** halves the texts over two hours, and took `market-day` 5's from 1,428 to 573. But the square's side channels are the payments' too, and the rush was slower in three runs of three.
- **Switched off:** villagers who passed a text to a stallholder, and neighbours who repeated a report, moved no count and are gone. The town's texts that were over an hour doubled without the outskirts' bringers,
  and far texts were sent 550 more times after arriving without the list of what reached the market. Twins, the handicap of far texts and the rule for the common channel could not be told apart, and stay.

Priced and not built: coding two opposite texts saves only the shorter body, less two names for what was coded, and needs both next hops to have sent them: about a tenth of the cut's texts.
Handsets hear each other for about a kilometre, so crowds cannot join two villages without a relay.

## The limit of pace

Without it texts take all that is above the reserve, and relays tell of their queues, so routes go round them. These are pairs on one build, with the waits of `COUNTS` in seconds.
In the last two a relay that has lent airtime to texts also tells payers that it is short of none.

| | texts' p50 / p90, with the limit | without | payments' p50 / p90 / p99, with | without |
|---|---|---|---|---|
| `market-day` 12, to 14:00 | 134 / 3,591 | 86 / 2,233 | 42 / 69 / 106 | 44 / 73 / 107 |
| `real-day` 6, to 14:00 | 512 / 5,801 | 351 / 4,327 | 54 / 102 / 328 | 54 / 95 / 219 |
| `market-day` 5, to 12:00 | 221 / 3,242 | 159 / 1,852 | 44 / 72 / 109 | 44 / 75 / 118 |
| `market-day` 11, to 12:00 | 193 / 2,941 | 143 / 2,062 | 49 / 88 / 247 | 52 / 104 / 282 |

**It is not kept, since payments pay for it** in three valleys of four, though it is the largest gain that was found: 25 to 43% at p90. It is `e6a651e0`, and `e00cbaab` takes it back.
**We guessed** that the cost was in what the controller is told. Mending that did not remove it. Prices are the next suspect: a relay with a backlog of texts is as dear to a payment as one that payments have spent.
Lifting the limit only in the ebb was not tried.

## The end of the day

`real-day` 11 was played to noon on the next day. Five texts were never stored, all for one spot. The survey gave it a keeper whose link does not exist. No correction said that anyone else heard the spot, so it was taken to be empty,
and the keeper passed on one piece in three, and none while busy. A keeper that has never heard its spot now always stands aside.

Most texts that took over eight hours were far ones, which waited three hours at each of two or three relays. So a text now queues as if it had come no later than three hours after it was written.
In that valley, texts that had waited over six hours by 21:10 fell from 733 to 329, and the far ones among them from 292 to 31. The p99 of those written in trade went from 26,469 to 22,599 s, and their p90 **from 5,515 to 6,706 s**.
Both runs had no limit of pace, the second stopped at 22:00, and other work landed between them.

**What is left.** Half of those 329 went from the square to another village by hand, were not delivered, and waited out their seven hours. Some still take over eight.
Neither that day's end with the keeper's rule nor two markets on two days has been played.
