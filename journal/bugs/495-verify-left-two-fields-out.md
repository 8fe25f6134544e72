# 495. A receipt with a false exchange or refund was called genuine
**State:** fixed. **Found by** a model, reading the code.

## How it showed
`harrow verify` passed a receipt whose `exchange` or `refund_of` had been changed.

## Cause
It compared only the fields of the taking.

## Fix
Both are compared. An earlier release's refund names its payment only in its link, so where the order names nothing the receipt stays genuine, and the command says that nothing proves the refund.

## Tests
“a refund's receipt is genuine only if…” in `books.test.js`, and one more forgery in `till.test.js`. Both were seen to fail.

## Cost
None.
