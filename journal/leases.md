# Sales' numbers, and leases

**Problem.** An order bore its sale's random tag of 15 bits. Two tills could draw the same one, so one payment could pay at both ([240](bugs/240-one-payment-two-sales.md)). A till could not trust a tag by itself
([241](bugs/241-a-sale-waits-for-a-dead-link.md)), and a repeated request could get another ([494](bugs/494-a-repeated-sale-asked-twice.md), [618](bugs/618-an-earlier-move-asks-twice.md)). The bits also [jammed the market](bugs/393-tags-tipped-the-market-over.md).

## The first design, and why it was not built

The order was to bear only a lease's number, one for each life of a till. That life alone would tie the payment to a sale, by its link, and later lives would honour the ties on their disk. On paper:

- **A sale that is open across a crash can never be shown as paid,** unless its link came first. In one history the till crashed, and Ann then pays its open sale. In the other this till is an image, the first life runs on,
  and she pays another sale of that price there and shows this one a false link. The disk and all that it hears are the same.
- **A saved tie is not final.** A till drops links that are not certified, and replaces one by a later chain's. An image from between would honour the first.
- Every sale would need its link, which a crowded market often loses. Links were once 44% of a morning's airtime.
- The number grows with each crash, and staying small over clean stops takes a mark on the disk and a lock.

## Chosen: a unique number, compressed

The order bears the whole number, and no two sales have one. That is the only rule of safety, and it needs no link and no state of the till's. The rest is compression against what the batch already says.
A number is a lane, an hour, a class of price and an ordinal. The lease only keeps two lives' lanes apart, and lanes begin again in each term, so a clean stop needs nothing.

Bits for each order, by a script that cuts `market-day`'s payments in valley 5 into batches of 27. In brackets, the rush.

| time unit | no class | 31 classes | 127 classes | 127, at stalls with five prices |
|---|--:|--:|--:|--:|
| 15 minutes | 5.4 (6.7) | 1.8 (2.4) | 1.3 (1.6) | 3.4 (4.6) |
| **an hour** | 6.9 (6.7) | 2.6 (2.3) | **1.7 (1.6)** | 4.8 (4.6) |
| a day | 9.4 (8.5) | 4.5 (3.7) | 3.2 (2.4) | 7.1 (6.2) |

A shorter unit gains nothing in the rush, and would make the number longer for people.

| also weighed | why not |
|---|---|
| A claim as the lease | Its round is unique only at one number, and the history does not keep it |
| The order's own number as the lane, always | It needs no history, and grows with the stall's own payments. It is the fallback |
| A lease at every start, or at the first sale | Away from a market it costs a batch or two, to save six bytes a payment. The third sale in an hour takes it |
| 32 random bits and the hour, with no lease | Two tills with 100 such sales in an hour would clash once in 430,000 |
| A keyed hash for a request's number | The key was lost in a move, which was 618. To foresee a number one must now know its random id, and gains only the right to pay it |

## Figures

`market-day` by `harrow sim`, to the end, with real signatures. Each cell is one run with the scenario's seed, for valleys 5, 6 and 7, and all nine kept every promise with nothing unpaid.
A payment's wait ends when its payee holds the certificate, which is when its sale shows as paid. The later builds have that night's other changes too, and 0.5.0's simulator opened no sales.

| | p50, s | p99, s | the rush's p50 | all relays, s | relay s a payment |
|---|---|---|---|---|---|
| 0.5.0 | 77, 83, 91 | 1,818, 2,579, 3,155 | 497, 331, 419 | 26,847, 28,052, 26,769 | 0.360, 0.368, 0.370 |
| 7f5ebb32, as leases landed | 67, 75, 66 | 734, 1,039, 576 | 397, 198, 216 | 27,567, 27,250, 25,237 | 0.372, 0.342, 0.316 |
| d579f3f3, with tenures, and leases beside a stalled payment | 62, 67, 64 | 453, 542, 527 | 273, 95, 171 | 26,878, 26,854, 25,694 | 0.358, 0.322, 0.330 |

The trial that cut the tag to 3 bits gave 62 / 336 s. It also had a fix to the market's opening, which these runs lack.

In the last row an order takes 36 to 37 bits of its batch, where it took about 48. A leased number takes 1.8 of them, and all numbers 2.9 on average. The lease's own cost is 148 orders of 82 bits, one for each stall,
and 511 to 526 drawn numbers before those were certified: some 38,000 bits, against 320,000 saved on the rest.

On `market-hour-warm`, all 5,436 takings showed as their sales' payments. With the busiest stall off for 10 s in the rush, it sold again at once, drew 75 numbers, and had its next lease five and a half minutes later. Its open sales were all paid.

**`market-hour`, which opens as every radio starts, is worse.** It jams in both releases, since everyone needs a claim first, and so do the tills for their leases. Nearly all numbers were then drawn.
After four hours 1,854 payments had arrived, for 2,428 under 0.5.0: one run each, with that stall's restart.

**So is `hamlet-rush`,** where most payees are too quiet for a lease. With seeds 1 to 3 the relays sent for 479, 477 and 489 s, against 414, 450 and 390 s. The p99 was 5,227, 3,847 and 5,374 s, against 4,270, 5,087 and 4,014 s.
Every promise was kept. How much of that is the drawn numbers, and how much the tills' checks and the other changes, was not separated.

## What went wrong on the way

- A leased number can be foreseen. A cheat could pay it early, and show the certificate to a restored till that later gave it out. That payment pays no other sale, but the money is not new. So such a taking counts only if its stamp is no older than the sale.
- Every fetched taking at first stood as its own link. The day takes a link to mean that a payment is new, so a restored till counted an old sale today.
- A number could take 73 bits, which made the longest ballot 1,403 bytes, for a parcel of 1,400.
- The table's first id was one that 0.4.0 had used, and whose rows are still on upgraded disks. An archive would not start.
- The model's first search filled 8 GB. Rivals now ask in one step.

## What stands

- Copies of a disk share the sales that it held, and each shows such a sale as paid by its one payment.
- The defence against a foreseen number rests on a stamp. With the date forged, or at a copy that runs beside the first, a payment that was shown there with "no sale" can pay the sale that it foresaw. It still pays only one.
- A drawn number is 35 bits longer than a tag was. That falls on requests by radio, on quiet tills, and on a market whose tills cannot get their leases certified.
- An account whose last lease is in history that its witnesses could not show keeps long lanes for good.
