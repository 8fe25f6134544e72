# 77. A sale that was paid stayed unpaid after a restore, or after its payer's handset was lost
**State:** fixed. The till now says that it cannot tell.

## How it showed
`harrow swarm --tills` found it in 14 of its first 200 seeds, and in 20 of 200 with `--wrong-clocks`. The till said "Not paid yet", and twelve hours later "Cancelled, not paid", so a stallholder would ask for the money again.

## Cause
Only a sale link ties a payment to a sale, and only the payer's handset and the till ever hold it. A till that went back to a backup had the open sale and not its payment, which nobody sends
again after a receipt. A payer's handset that was lost took the link with it, and its replacement delivered the bare certificate. The till called every sale with no link unpaid.

## Fix
An unpaid sale has a flag, `may_be_paid` (`wallet/pairing.rs`). The page then says "Cannot tell if it is paid", and what to look at. The flag is set

- if the sale was opened before the till's start, and the till lacks takings that could cover its price. Opening a sale now takes a tick, so that no clock is needed to tell;
- or if a taking of its price has come since it was opened, with no link. If the sale's number is a challenge, the order must also bear it. If an order that names the sale is in hand, the taking must be that customer's.

The pairing moved from the daemon to the ledger, so that the simulator and the stories run the code that the pages do.

That tick is a second write, and on a full disk its error hid the first, so the till said that the disk had failed. The driver now stops at the first (`a_handset_carries_on_when_its_full_disk…`).

## Tests
`a_sale_that_was_paid_after_the_backup…` and `a_sale_whose_link_was_lost_with_its_payers_handset…` in `crates/ledger/tests/stories/sale_links.rs`, `tills_tell_the_truth…` in `crates/sim/tests/swarm.rs`,
and "a sale that a payment by name may have paid…" in `tests/browser/till.test.js`. The first seeds were run again.

## Cost
No message. One more field in the API, whose `state` is as it was, and one more write for each sale. The flag is also set on sales that are truly unpaid: when someone else pays the same price by name,
while another customer's link is late, and at a till that has lost takings, on each unpaid sale from before its last start.

## Review
A second reader found two faults in how the flag was shown.
- On market day over half of the links come after their certificates ([the figures](../sale-links.md)), so at a busy stall with one price a new sale is doubted within seconds. The page then folded away the code that the customer was about to scan.
  The code now stays. How often the flag shows there was not measured.
- The page and the command line let an order in hand hide the flag. A backup that held the order, and lacked its certificate, said "not yet paid" for good. The flag now comes first, and other customers' takings
  do not set it on such a sale (`only_its_own_customers_payment…`).
