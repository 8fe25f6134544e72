# 140. A payment from a replacement handset turned the wrong sale green, by the link of a lost handset's order
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. With her ward out of reach, a member paid four sales of one price, and the till heard the links of that chain. Her handset was lost, and nothing was paid.
From its replacement she paid the first two sales. The till showed the first and the third as paid, and the second as unpaid for good. An old disk that is put back does the same.

## Cause
A link names its order by the order's bytes. The replacement's fence took the chain's first number, and it then left its orders unmarked. One of them was byte for byte a dead order of the chain.
The till keeps an order's first link, so it dropped the true one, and its receipt told the payer to stop sending it. A payment with no link at all could pay the old link's sale too.

## Fix
The link of a chained order counts only if the chain held. Its tag covers the order's place in the chain, and the till accepts it only beside a certificate that also has the chain's earlier orders, unmarked (`wallet/links.rs`).
After a break the next signer always marks an order first, so no later certificate can have those. A link that fails this test is dropped. The payer's receipt then does not cover a link, so it sends its own again.
The rule rests on nothing that the payer's handset knows, so it also holds for a disk that was put back by hand, and for a chain that a guest has broken.

Letting any later link replace an earlier one would not do: the later one may be lost, or the payment may have none.
The first fix had the payer mark its orders for three numbers after a fence. Doing so after every start jammed the hard market days: on one channel it left 198 payments and 6,968 texts at hour 36, and with three relays off 106 and 3,506.
It was then narrowed to handsets that knew of a rival or had idle relays, which left the bug open in a busy market. That rule is now gone.

## Tests
In `crates/ledger/tests/stories/sale_links.rs`, `the_link_of_a_lost_handsets_order_ties_no_payment…` and `nor_any_that_is_made_from_an_old_disk` failed before the first fix.
`nor_any_from_a_disk_that_was_put_back_by_hand_in_a_jam` and `nor_any_after_the_till_has_restarted` failed before this one. `nor_any_of_a_chain_that_a_guest_has_broken_in_a_jam` follows a suspicion that came from reading, and passed before it too.
Two more show that a whole chain needs no link again, and that links come again after the till's restart. The first case was run again on real processes, and passes.

## Cost
No frame or row is longer. A till tries up to four places, so a forger's chance is one in 2³⁰ for each frame, where it was one in 2³². A till of an earlier version cannot read a chained order's link until it is sent again.
A link is sent again if its chain was certified in two batches or has a marked order in it, or if the till restarted in between and the order could have been chained.
If the payer's handset is lost just then, the sale stays at *Cannot tell if it is paid*.

These are from `harrow sim` on the reference valley, one run each. Runs that differ only in the radio's luck can differ fivefold in p99. Every promise was kept, and no payment or text was left.

| scenario | rule | payments' p50 / p90 / p99 | relays' airtime |
|---|---|---|---|
| `market-day` | The narrowed first fix | 64 / 121 / 467 s | 34,146 s |
| | This fix | 61 / 101 / 220 s | 34,630 s |
| `market-day-restarted` | The narrowed first fix | 64 / 111 / 347 s | 41,849 s |
| | This fix | 67 / 133 / 419 s | 41,928 s |

## What is left
The till goes on showing a dead order as in hand, until another payment from that member takes its number or the sale leaves the list. That says only that the order was signed, and never that it is paid.
