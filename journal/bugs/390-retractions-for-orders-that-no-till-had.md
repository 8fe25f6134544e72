# 390. Tills were shown voids for orders that they had never heard of (J1)
**State:** fixed. **Found by** a model, tracing jammed days.

## How it showed
On `real-day` in valley 7, retractions took 15 to 16% of all relays' airtime from hour 16 to hour 20, and 11% in the four hours after. Payers' questions queued behind them for four to nine hours.

## Cause
Few orders are displaced. But about 800 of a day's 25,000 requests are refused for want of funds, and one that waits behind another payment is ended by a void.
Every void of a request for a sale was shown to its till three times, though no order had been signed for it and no link sent. The slower the market, the more requests wait in line, so a jam fed itself.

## Fix
The purse notes the orders that it has signed for sales, and retracts only one whose number another order takes. Those of a broken chain are retracted when their own numbers are settled.

## Tests
`a_till_that_was_told_of_no_order_is_shown_no_void` failed first. `nor_is_one_that_was_chained_behind_it` passed before, and guards what must still be retracted.

## Cost
A payer who restarts between a chain's break and the settling of its later numbers does not retract those. The till shows such an order as in hand, and never as paid.
A true retraction is still sent three times, whatever the jam. [393](393-tags-tipped-the-market-over.md) has the days' figures.
