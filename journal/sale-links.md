# Tying a payment to its sale

## The problem

The till paired payments with sales by amount and customer. A review showed two wrong answers. With two sales open at one price,
the older turned green whoever paid. And after a payment, its refund, a blank handset at the stall and a restored backup in the
customer's pocket, the old certificate paid a new sale and could be refunded again.

## What was chosen

A **sale link** goes from payer to payee beside the order: 50 bits, or 13 bytes with the order and the message's number.
[protocol.md](../docs/protocol.md#sale-links) has the format and the rules.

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
