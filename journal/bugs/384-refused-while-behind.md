# 384. A handset that was behind its account refused an affordable payment
**State:** fixed. Found by a model, testing the payer on real processes.

## How it showed
A second handset had taken 10.00 from another ward, and spent 1.00 of it. The first then refused 5.00.

## Cause
Views give only polled totals of other wards. They did show later orders, but the refusal was made on the spot all the same.

## Fix
With a sign that the disk is old, a refusal takes a void. That loses its number to the other handset's order, which puts the takings in doubt.

That alone passed its story, and still failed on real processes: a handset that had not claimed since its start doubted only after a guest's payment ([bug 157](157-new-spending-against-old-takings.md)). Now any other device's payment counts.

## Tests
`a_handset_that_is_behind_the_account_refuses_nothing…` and `nor_afterwards_by_a_check…` failed before. Their first forms passed with no fix.

## Cost
Such a refusal waits until the handset has caught up, and for one more check.
