# 632. A sale that was paid in time was said to be paid late
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
It was paid in two parts, a little was given back, and two backups were merged. No sum was wrong.

## Cause
The merge had its own rule for parts, which took off a later refund too.

## Fix
It uses the ledger's rule.

## Tests
`a_sale_that_was_paid_in_parts_was_paid_in_time…` failed before. The finder's script passes.

## Cost
None.

## What is left
The finder's fuzzer also met that remark where the disk that had the payment lacked the sale. That was not reproduced.
