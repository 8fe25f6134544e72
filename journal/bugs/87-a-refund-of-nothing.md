# 87. A refund of nothing used up a taking's one refund
**State:** fixed.

## How it showed
`harrow refund PAYER SEQ --amount 0` paid 0.00, and the true refund was then refused: "that has a refund already".

## Cause
The API checked only that a refund is no more than its taking.

## Fix
A new refund of nothing is refused with 422, unless the taking was of nothing too. One that was made earlier is still answered as it stands.

## Tests
`a_refund_of_nothing_does_not_use_up_the_one_refund` in `crates/cli/tests/real_processes/commands.rs` is the first case.

## Cost
None.

## Review
A second reader undid the fix, and saw its test fail.
