# 240. One payment paid a sale at each of two tills (bugs 30 and 117, K9)
**State:** fixed: [no two sales have one number](../leases.md). The rest of this page is from before that. **Found by** `a_payment_that_one_of_two_tills…`, which was expected to fail, and by a model reading the journal.

## How it showed
A cheat linked one order to a sale at a till and to another at its copy, or linked a forgotten payment to a sale that had come back with a backup.

## Cause
A till that believed itself whole asked for no tag. No till can know that, and a link is only its payer's word.

## Fix
Every sale asks for a tag, and what an order says outranks its link. The rule moved to `ledger/src/wallet/sales.rs`. A sale that was saved earlier keeps its old rule, so that code stays.

## Tests
All of `sale_links/two_tills.rs`, which now tries each of the three orders that a cheat can sign, and `a_tag_takes_sixteen_bits_of_a_batch_on_the_air`.

## Cost
A frame holds one batch, so longer orders mean more batches. A scenario's payments now all bear tags, which is the worst case. Each cell has seeds 1, 2 and 3 of
`harrow draw --day market-day --seed 5`, played with `--stop 51000`. The first two rows are c606baf2. The last two are 08d07e4b, and so have that morning's other fixes too.

| | payments' p50, s | p90 | p99 | relay seconds a payment |
|---|---|---|---|---|
| no tags | 57, 57, 57 | 92, 93, 93 | 129, 129, 134 | 0.233, 0.240, 0.240 |
| tags as they are stored, 24 bits | 63, 65, 69 | 258, 374, 633 | 888, 1,311, 1,400 | 0.282, 0.277, 0.292 |
| in a column of their own, 16 bits (two seeds) | 60, 63 | 104, 138 | 279, 864 | 0.264, 0.273 |
| **chosen:** that, and a batch counts as full at 18 orders, for 26 | 60, 62, 62 | 105, 116, 126 | 314, 546, 527 | 0.267, 0.264, 0.265 |

The last step is within the noise. It is kept because a batch of tagged orders holds about a third fewer, so the old count would seldom be reached.
One `real-day` with the 24-bit tags had a p50 of 126 s for 76 s, and 4,810 payments pending at the stop for 1,770.

The reference generator's valleys fare much worse than that drawn day. At 0e908e8a, with one run each to the end, the payments' p99 was 2,186, 3,924 and 1,753 s on `market-day` in valleys 5 to 7, and
6,733, 49,549 and 4,314 s on `real-day`. Valley 6's `real-day` ended with 60 texts still on their way, where c606baf2 ends clean with a p99 of 210 s.
Tags are most of that: 85343159 with untagged payments, on valley 5's `market-day` to second 51,000, had a p50 of 59 s and a p99 of 172 s, in one run.

[393](393-tags-tipped-the-market-over.md) traces that, and has what was won back.

## What is left
A number has 15 random bits, and the certificate's published form has room for no more. Two tills cannot avoid each other's: `nor_if_both_tills_draw_the_same_number` is expected to fail.
Fewer bits would make that common, and the table shows what more would cost.

### Why no rule mends it
1. A cheat can make any link, so only the order tells two sales of one price apart. Its payee, sum and 15 bits are all that a till can ask for. The stamp is the clerk's, who can be the cheat.
2. A till must accept an honest payment of its sale. If two tills that do not hear each other have asked for the same sum and bits, each sees in the cheat's payment exactly what it would see in an honest one.
3. So the numbers must differ. Two copies of one disk can differ only by their dice, and two draws from one distribution over 32,768 values agree at least once in 32,768. An even draw reaches that bound.
4. What is left is to ask the witnesses. A lock on each payment is a second certificate for every sale, and stops the till when its own ward is out of reach. A block of numbers for each start can never be given out again,
   since a till that does not answer may still have those sales open. The account would then run out after 32,768 sales, which is 17 market days at the busiest stall.

The stall has the money once in any case: no balance is wrong.

A second reader tried three ways round this, on paper, and the argument holds.
- *Bind the link to the till.* The payer makes the link, and can make one for each till.
- *Make the tag a hash of the sale's own longer secret, the payer and the order's number.* The order still has 15 bits, so two sales agree as often, and a cheat who can pick among payers and numbers gets more tries.
- *Give each handset a part of the numbers, by its takeover.* Two copies of one disk have the same part, and then agree more often. Fewer random bits also let a forgotten sale's tag come round sooner.
