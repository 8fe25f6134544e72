# 580. A market's payment, repeated after a recovery, was released or paid twice
**State:** fixed. Found by a model, testing repeated requests on real processes.

## How it showed
A payment with no `start` was completed in a crowd. Its repeat on a blank handset was held. Releasing it said that no money had moved, and confirming it paid again.

## Cause
In a crowd such an order left out its mark, to save airtime.

## Fix
It always bears the mark.

## Tests
`a_repeat_of_a_payment_that_was_made_in_a_crowd…` failed before. It replaces `in_a_crowd_an_order_bears_no_id…`, which demanded the hold.

## Cost
Up to 39 bits on each such order at a market. The pages and a plain `harrow pay` send `start`, and pay nothing. A market where no payment has a `start` [jams](222-a-repeated-id.md#cost).
