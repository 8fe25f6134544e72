# 622. 0.4.0's backup asked again for the last part of a paid sale
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
Both parts were back, and the till said that 4.00 was owed.

## Cause
Such a sale asks for no tag, and only a taking of its whole price raised a doubt.

## Fix
It may be paid if the takings that have come back with no link could cover what is owed.

## Tests
`a_sale_that_asked_for_no_tag_may_be_paid…` failed before. The finder's script passes.

## Cost
More of such a backup's unpaid sales say *Cannot tell*.
