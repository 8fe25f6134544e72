# 220. A release got 404 while its payment waited for its terms, and the payment was made
**State:** fixed.

## How it showed
A model found it by reading, and another showed it on real processes: a payment above the limit that the handset knew, and `harrow release` three seconds later.

## Cause
Such a payment is not keyed in for up to 20 s. A listing keyed it in early, and a release did not. A refund was never noted as waiting at all.

## Fix
A release or a confirmation first keys in whatever waits. A refund that has an `id` waits in the same list.

## Tests
`a_payment_that_waits_for_its_terms_can_be_released`. The refund has no test of its own.

## Cost
None.
