# Why the slowest payments were unsigned

**Problem.** In 41 to 51% of a day's slowest hundredth the longest phase was *unsigned*, and a third had waited "behind the payer's own". We took that for a payer who will not sign until its last certificate has come.
Every slow payment of a run was then put down to its longest phase, and an unsigned one to what it lacked. Runs have stand-in signatures, and each figure is one run unless it says otherwise. Luck moves a p99 twofold or more.

## Mostly there was no money yet

| the slowest hundredth, by longest phase | `market-day` 15, to 12:00 | `real-day` 15, to 15:00 | `real-day` 16, to 15:17, in a bad rush |
|---|--:|--:|--:|
| Unsigned: the payer's takings did not cover it yet | 76 | 55 | 29 |
| Unsigned: its proof of takings was held back or on its way | 11 | 31 | 14 |
| Unsigned: behind an earlier payment that was itself unsigned | 6 | 10 | 29 |
| Unsigned: behind an earlier payment in flight, or partly unfunded | 7 | 11 | 30 |
| Unsigned: held for the market's queue or a late slot | 0 | 1 | 20 |
| The payee missed the certificate | 86 | 39 | 6 |
| Way back | 0 | 50 | 0 |
| The other phases | 5 | 45 | 115 |

**The wrong guess** came from the summary's own table, which counted a stall's payment as behind its own whenever an earlier one of that stall also lacked money.
Half of the stalls have almost no credit, and key in purchases before they have earned the price. A refusal needs fresh totals, which no ward draws up during a market, so the payment stays pending and is made when the takings come.

A model that settles every payment the instant it is covered has 31 to 93 such payments a day, in six days. Of those 26 to 85 wait over a minute, and in three of the days one or two wait over an hour.
So a quarter to a third of the slowest hundredth is out of any transport's reach, and so is "no payment over an hour". The summary now has that wait as the phase *unfunded*, and `COUNTS` gives the waits once funded.

*Not built:* refusing such a payment from what the handset knows, or once it has lacked money for a minute. That would take it out of the figures, and would refuse a covered payment whenever the till had missed a certificate.

## Proofs of takings stay on the payment's path

| | `market-day` 15 | `real-day` 11 | |
|---|--:|--:|---|
| As it is, p50 / p99 | 50 / 185, to 12:00 | 60 / 380, to 11:23 | |
| No proof is ever held back | 51 / 139 | 63 / 1,508, to 12:00 | The 185 is one dry aggregator's batch, not the hold. Payments over 120 s: 337 and 333 |

| to 10:17, with the hold for several wards / without | `market-day` 15 | `real-day` 11 | `real-day` 15 |
|---|--:|--:|--:|
| Proofs' relay seconds, by their count | 362 / 420 | 311 / 404 | 425 / 462 |
| Funded payments unsigned for over two minutes | 37 / 27 | 58 / 54 | 66 / 65 |

So both holds stay. Signing at once would free 25 payments at best, and can jam a day.

One payment took 11 batches and 21 minutes, since the lost showing was not the last, and only every third objection doubted those. Now the second does. In a story that is 253 s for 621.

## A payment that follows a slow batch

It could go, with 78 lines, if each payment waited for the certificate of the one before (`ea9c92e6`). The rush's payments, as means over the lucks:

| with / without | unsigned | whole wait | p99 | relay ms a payment |
|---|--:|--:|--:|--:|
| `market-day` 11, five lucks | 2.8 / 8.7 s | 89 / 87 s | 357 / 355 s | 257 / 253 |
| `market-day` 15, four lucks | 1.8 / 5.2 s | 72 / 71 s | 169 / 229 s | 241 / 237 |

It buys nothing on average, since the payment mostly catches the same batch either way. It stays for the tail, on thin evidence.

## An aggregator who leaves

On `real-day` 15 that befell 38 of 1,723 batches, with 463 orders. Its own order was held back as a late payment just before the batch closed. It then had no payee to show the certificate to, and its own payment waited for a slot.
In a village whose relay had a queue of texts it also waited five minutes to send the batch again.

| `real-day` 15, to 15:00 or 15:17 | such batches | from leaving to the certificate's first broadcast, mean | funded payments over an hour | the day's p99 |
|---|--:|--:|--:|--:|
| Before | 38 | 289 s | 21 | 273 s |
| Both mended, with the first two trials below | 42 | 65 s | 8 | 319 s |
| With all three trials | 43 | 73 s | 11 | 539 s |

Four small batches make most of the 289 s: without them it is about 70 s. The p99 is set by how dry the rush leaves the relays. The runs' mean waits agree until the rush, and part there.
`real-day` 16 gave 664 s with all three trials, against 261 s before, with two wards slow for half an hour after the rush.

To tell luck from harm, `real-day` 15 was played to 09:50 several times on each build. These are the least and the most:

| | runs | p90 | p99 | mean wait for votes |
|---|--:|--:|--:|--:|
| Before, four lucks of the day's own seed | 4 | 122 to 130 s | 345 to 470 s | 5.7 to 6.2 s |
| Before, three other seeds | 3 | 127 to 167 s | 305 to 575 s | 5.1 to 6.9 s |
| The changes on this page that stayed, on those seeds | 3 | 123 to 196 s | 311 to 694 s | 4.9 to 9.2 s |
| `e725554c`, with others' changes too, four lucks of the day's own seed | 4 | 131 to 152 s | 413 to 572 s | 7.1 to 8.9 s |

So no gain in the p99 is shown, and no harm. The last row is worse than the first, but mostly within what seeds alone give. Its slower votes were not traced.

| tried, and taken out | |
|---|---|
| The certificate goes to the two payees with the least in it, not to the aggregator's own (`80b48d66`) | About as many batches were missed, and the aggregator's own payee was now among those who missed them |
| A payer at home first asks for its receipt at a payment's urgency (the same commit, and the same runs) | Payments still took five hours. Three of those hours are the wait for neighbours, and the answer can be lost too |
| The market's strain is forgotten in an hour, not four and a half. It is one constant | No fewer took hours. `real-day-forked` 11 gave 69 / 7,983 s with it, where an earlier build gave 82 / 4,098 |

## A stall that has missed a certificate

The payer's question, the stall's list and the payer's broadcast must all get through, and each loss cost a backoff of up to four minutes. The stall now names the payment in three lists.
After a flat battery, with no mark, its backlog's p50 / p90 went from 983 / 1,317 s to 648 / 992 s, and its new customers' from 127 / 571 s to 38 / 358 s. With a mark nothing changed.
Without payers' unasked broadcasts to such a stall the p90s were 1,311 and 573 s, so those stay.

## What is left

- An aggregator can be too dry to broadcast. One sent seven parts of a four-frame batch, and then one part of its certificate every 30 s, so 80 payments took five minutes.
- On a real day 23 to 53 batches are sent again after they are certified, which costs 2 to 3% of the orders 40 s each.
- A payer who goes home with a certificate that its payee missed waits up to three hours for neighbours before it asks. That is most of the funded payments that take over an hour.
- `real-day-forked` 11 is bound by its neck: one ward's median passes seven minutes before the rush.
