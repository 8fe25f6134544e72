# 293. A sale that was paid in parts or with a tip was called unpaid
**State:** fixed.

## How it showed
A model, testing the till on real processes, restored a backup in which the sale was open. A payer who switched off before her link had arrived did the same.

## Cause
A taking with no link put a sale in doubt only if its sum was the price, though it bore the sale's tag.

## Fix
Any taking with no link that bears the tag puts the sale at *Cannot tell if it is paid*. It is not called paid, since another till may have drawn that number.

## Tests
`a_restored_till_does_not_call_a_sale_unpaid_that_was_paid_in_parts_or_with_a_tip`. An older story asked about "a dearer sale" under the paid sale's own number, which made that payment a part of it. That sale now has its own number.

## Cost
None on the air.
