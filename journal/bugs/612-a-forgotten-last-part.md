# 612. A restored till asked again for the last part of a paid sale
**State:** fixed. **Found by** a model, testing repeats and restores on real processes.

## How it showed
The backup had 6.00 of 10.00. The till said that 4.00 was owed, with `may_be_paid` false, though it knew that it lacked 4.00.

## Cause
It held what each ward's takings may lack against the whole price.

## Fix
It holds what they may lack together against what is still owed. For a sale from before the recovery, takings that came back only as a sum count as lacking.

## Tests
`a_restored_till_never_says_that_a_sale_is_unpaid…` failed before.

## Cost
At a till that has such a sum, a backup's unpaid sales say *Cannot tell* for good. A part whose link is lost still leaves its sale there too ([241](241-a-sale-waits-for-a-dead-link.md)).
