# 584. The repeat of a paid refund got 422
**State:** fixed. Found by a model, testing repeated requests on real processes.

## How it showed
A lost disk had refunded 6.00 of 10.00, and another 6.00 was held on the backup. The repeat of the first was told that only 4.00 was left.

## Cause
The API applied the bound before it looked for the first try among other disks' orders.

## Fix
It looks first.

## Tests
"the repeat of a refund that a lost disk paid…" in `recovered.test.js` failed before.

## Cost
None.
