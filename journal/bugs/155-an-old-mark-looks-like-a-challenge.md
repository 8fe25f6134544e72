# 155. A marked payment that is pending at the upgrade can leave its sale at "Cannot tell if it is paid"
**State:** fixed with [bug 241](241-a-sale-waits-for-a-dead-link.md).

## How it showed
A tester of the clients found it by reading, and a story bears it out. It was not run on real processes. The money arrives and is listed, and the sale is never called unpaid.

## Cause
Since [bug 30](30-till-with-a-wrong-clock.md), an order whose mark has the challenge's bit set pays no sale that is not a challenge, so `hear_link` in `wallet/till.rs` drops the sale's number from its link.
`c985e28` drew that bit at random, in marks and in sales' numbers alike. So one in four of its marked requests is caught, if the link first reaches the till after the upgrade.

## Why it is open
Take two histories. In one, an honest order was signed before the upgrade. In the other, a cheat signed it for a challenge at the till's replacement, and links it to a sale at the lost handset too.
The order, the link and the till's disk are the same in both. To call the sale paid in the first is to let one payment pay two sales in the second, which `one_payment_does_not_pay_a_sale_at_a_handset_and_another…` forbids. So the till says that it cannot tell.

The payer cannot draw the mark again. A signed order must stand, and a backup or another copy of the disk knows the request by its mark.

## Tests
In `crates/ledger/tests/stories/sale_links.rs`, `and_is_shown_as_paid_though_that_mark_looks_like_a_challenge` is expected to fail. `a_sale_that_is_paid_with_a_mark_of_the_first_release_is_never_called_unpaid` holds what is safe about it.
