# 140. A payment from a replacement handset turned the wrong sale green, by the link of a lost handset's order
**State:** partly fixed. It can still happen on a disk that was put back by hand, while the relays are busy.

## How it showed
A tester of the clients found it, on real processes. With her ward out of reach, a member paid four sales of one price, and the till heard the links of that chain. Her handset was lost, and nothing was paid.
From its replacement she paid the first two sales. The till showed the first and the third as paid, and the second as unpaid for good. An old disk that is put back does the same.

## Cause
A link names its order by the order's bytes. The replacement's fence took the chain's first number, and it then left its orders unmarked. One of them was byte for byte a dead order of the chain.
The till keeps an order's first link, so it dropped the true one, and its receipt told the payer to stop sending it. A payment with no link at all could pay the old link's sale too.

## Fix
No two requests make the same order. A dead chain reaches at most three numbers past the one by which a device becomes the only signer again (`dead_chains_end` in `wallet/purse/`), and a chained order
never says that all before it are receipted. So at those numbers the device marks each order that does not say so. It goes by no knowledge of the old chain.
A handset that started blank or restored, or has met another's order, always does so. After a plain restart it does so only away from a market and while the relays are idle.

Letting a later link replace an earlier one would not do: the later one may be lost, or the payment may have none.
Marking every chained order that has a link was tried, and cost more. It is the third row below.

## Tests
`the_link_of_a_lost_handsets_order_ties_no_payment…` and `nor_any_that_is_made_from_an_old_disk`, in `crates/ledger/tests/stories/sale_links.rs`, failed before the fix. `nor_any_of_a_replacements_in_a_jam` holds the narrower rule. The first case was run again on real processes.

## Cost
Of a handset's first three payments after its fence, one that is chained, or is made before the last one's receipt has come, now has a mark. That is four bytes, and a second lap of the witnesses unless it is chained.
No format has changed. These are from `harrow sim`, one run each, on days that `harrow draw --day` drew. Runs that differ only in the radio's luck can differ fivefold in p99.

| scenario | rule | payments' p50 / p90 / p99 | never paid |
|---|---|---|---|
| `market-day` | Before the fix | 60 / 100 / 181 s | 0 |
| | This fix | 63 / 125 / 654 s | 0 |
| | Every chained order with a link is marked | 68 / 202 / 1,745 s | 0 |
| `market-day-restarted --seed 2` | Before the fix | 69 / 114 / 306 s | 0 |
| | This fix | 71 / 126 / 330 s | 0 |

The fix at first marked after every start, as in those rows. At `93b4f419` that jammed the hard days: one channel left 198 payments and 6,968 texts at hour 36, three relays off left 106 and 3,506, and twice the trade 3,458 and 4,253.
The README has the same days with the narrower rule.

## What is left
A disk that is put back by hand looks like a plain restart. If its handset then pays the same till the same price while the relays are busy, a dead order's sale can still be shown as paid.
`nor_any_from_a_disk_that_was_put_back_by_hand_in_a_jam` is expected to fail.

The till goes on showing a dead order as in hand, until another payment from that member takes its number or the sale leaves the list.
