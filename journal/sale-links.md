# Tying a payment to its sale

## The problem

The till paired payments with sales by amount and customer. A review showed two wrong answers. With two sales open at one price,
the older turned green whoever paid. And after a payment, its refund, a blank handset at the stall and a restored backup in the
customer's pocket, the old certificate paid a new sale and could be refunded again.

## What was chosen

A **sale link** goes from payer to payee beside the order: 50 bits, or 13 bytes with the order and the message's number.
[sales.md](../docs/sales.md#sale-links) has the format and the rules.

| considered, and not built | why not |
|---|---|
| The sale's number in the order | Two bytes on a payment of six, on every hop, and it tells every relay. A note would still need another way |
| A text from the payer | It has its own acknowledgements and order, and at a market waits for hours |
| No number on the air: the till tries the tag against each open sale | It saves 16 bits, but the ledger could then not tell a true link from noise without knowing the sales, nor show a note |
| Sale numbers that count upwards | A restored till would give out again the very numbers that it had forgotten. They are random, and unique among the sales on the disk |

A link stops an honest handset's old certificate from paying a new sale. A payer with altered firmware can link any order of theirs,
so a till that may have forgotten something also goes by the certificate's stamp. That leaves one gap, which the fault envelope
states: a stamp may be a day ahead. A till that has forgotten nothing ignores stamps, so a clerk's wrong clock costs it no sale.

A refund cannot be recognised on the air. The first idea was to refund nothing until the handset had checked its place after a start.
That is not needed: its order cannot be certified before it has passed every forgotten payment, so it finds out in time and releases the refund.

## Getting it there

The receipt acknowledges the link at no cost in bytes, by being one of two tags. What was dear was sending it again.
Each row is one run of the reference `market-day`, with a link on all 25,000 payments and nodes started as founders. Waits are in seconds, and texts are those sent while trading.
In every run, every payment and every such text arrived.

| how the link is sent | payments p50 / p99 | busiest stall p99 | payer told p99 | texts p50 / p90 | links there before the certificate |
|---|---|---|---|---|---|
| not at all (`e160578`) | 60 / 158 | 162 | 367 | 261 / 7,494 | |
| on signing, then in place of every question for the receipt, until acknowledged | 61 / 256 | 14,022 | 21,762 | 1,188 / 15,571 | |
| the same, with a lone receipt for an answer and no round-up | 66 / 772 | 1,060 | 20,120 | 1,308 / 17,434 | 62% |
| that, and one more copy before the certificate | 63 / 288 | 10,497 | 21,651 | 1,223 / 16,090 | 75% |
| that, and two more | 71 / 950 | 1,255 | 22,661 | 1,866 / 19,607 | 78% |
| **chosen (`3934146`):** lowest rank on the channel; after a receipt without it, three times in earshot, answered only with airtime to spare; then by relays when they have no queue | **59 / 166** | **160** | 880 | 578 / 14,838 | 46% |
| the same, with the first copy at an order's rank | 66 / 818 | 803 | 1,005 | 758 / 12,408 | 69% |
| the same as chosen, but by relays only when they are at rest. 402 handsets still owed a link after 36 hours | 59 / 169 | 170 | 871 | 564 / 9,933 | |
| the same as chosen, but by relays as an errand. Relays sent for 40,678 s, against 37,510 s as chosen and 30,885 s with no links | 60 / 167 | 153 | 688 | 548 / 10,849 | |

The wrong guess was that 13 bytes between neighbours would be nearly free. Frames count, and not bytes: the square's common channel
loses two in five already, the second row put half as many frames again on it, and the cheese stall spent its whole budget on answers.

In the chosen run, 46% of links were there before the certificate, 79% within a minute of it and 87% within ten minutes. The other 13% came later, most of them
after the market, and **until then such a payment shows as paid with no sale, and its sale as not paid.** The texts' waits doubled. Both need a channel
on which payer and payee can meet, which this transport does not have.

Since [restarts.md](restarts.md), a link goes by relays only when they are at rest. From a real start, the texts need that airtime.

## Links that ride with the batch

Only 46% of links were heard from their payers, and most of the rest were never acknowledged at the market. So they went home and crossed the valley one by one,
each with its own receipt, in the hours when the texts' backlog drains. That was the 6,600 s of relays' airtime, and the 13% that came late.

`d3dd111` piggybacked a link on its order's offer, and had the clerk broadcast one list for the batch. A payer whose receipt still lacks it says it
up to eight times in earshot, and the till always answers. One run each, nodes started as founders, on working copies of `c1b2b33`. *Relayed* counts links that went by relays on their own.

| draw | how the link is sent | payments p50 / p99 | rush p99 | told p99 | texts p50 / p90 | relay seconds | within 10 minutes | relayed |
|---|---|---|---|---|---|---|---|---|
| 1 | not at all | 61 / 221 | 342 | 410 | 267 / 7,644 | 31,377 | | |
| 1 | a list as the batch leaves, and one after the first call | 60 / 193 | 311 | 714 | 416 / 9,172 | 31,746 | 99.4% | 109 |
| 1 | that, and directly on signing too | 59 / 167 | 322 | 824 | 576 / 9,459 | 31,863 | 99.4% | 119 |
| 1 | two lists as it leaves, and one after the first call | 61 / 209 | 400 | 589 | 482 / 8,514 | 30,897 | 99.7% | 52 |
| 1 | **chosen:** a list after each of the first two calls | 60 / 178 | 297 | 561 | 392 / 8,779 | 31,624 | 99.8% | 42 |
| 2 | not at all (`e160578`) | 54 / 157 | 293 | 399 | 245 / 9,031 | 32,563 | | |
| 2 | chosen | 58 / 368 | 864 | 644 | 294 / 9,129 | 31,786 | 99.8% | 54 |
| 3 | not at all (`e160578`) | 57 / 146 | 292 | 455 | 252 / 8,512 | 34,140 | | |
| 3 | chosen | 60 / 582 | 598 | 814 | 496 / 9,885 | 35,515 | 99.3% | 112 |

The same three draws from a real start, on `e39ac47`. The row for the first draw before the change is from [restarts.md](restarts.md).

| draw | how the link is sent | payments p50 / p99 | rush p99 | told p99 | texts p50 / p90 | relay seconds | within 10 minutes |
|---|---|---|---|---|---|---|---|
| 1 | not at all | 65 / 588 | 981 | 722 | 1,261 / 16,286 | 40,126 | |
| 1 | directly | 64 / 573 | | | 2,452 | 44,221 | |
| 1 | **in lists** | 69 / 989 | 1,008 | 3,411 | 2,529 / 20,380 | 42,514 | 99.7% |
| 2 | directly | 60 / 1,097 | 2,632 | 1,342 | 2,135 / 19,934 | 47,415 | |
| 2 | **in lists** | 63 / 1,112 | 1,585 | 1,166 | 1,460 / 19,360 | 43,223 | 99.7% |
| 3 | not at all | 75 / 20,355 | 1,344 | 27,681 | 1,805 / 34,332 | 51,846 | |
| 3 | directly | 60 / 203 | 393 | 994 | 2,173 / 20,406 | 49,289 | |
| 3 | **in lists** | 62 / 450 | 1,063 | 815 | 2,016 / 19,782 | 45,773 | 99.3% |

Links now arrive, and cost the relays next to nothing. **The slowest payments are no better, and in most pairs of runs worse.** The rush is near collapse, so one run says little,
but longer offers and two more frames for each batch do load its channels. At a market the till also no longer shows an order in hand, since the list follows the certificate.

**Tried and dropped.** One list alone left 22% of payers to send their own link. Sending no links in a rush did not mend the tail (p99 336 and 576 s on draws 2 and 3, as founders, up to
about 10:40) and made 5% of links late. Letting the last links go by relays whenever they have no queue, and not only at rest, left nodes unsettled in three of the swarm's seeds.
From a real start its p99 was 736 and 1,130 s, and the third draw collapsed and ended with 2,789 texts undelivered. So few links can hardly have caused that, and any run may be as close to it.

**The lists were taken out again.** More runs settled it, all from a real start, on three draws with other seeds for the radio's luck.

| how the link is sent | payments' p99 in each run, in seconds | median |
|---|---|---|
| directly (`e39ac47`) | 203, 436, 573, 672, 715, 826, 916, 1,051, 1,097 | 715 |
| in lists (`825f043`, `1a76547`) | 450, 467, 540, 618, 661, 786, 989, 1,112, 1,161, 1,284, 2,832, and 27,707 with 271 texts undelivered | 887 |

The medians are within the noise, but the two worst runs are not, and the wait at the stall matters more than a late link. Sending directly also lets a
market's till show the order in hand. The price is that about one link in eight is late again.
