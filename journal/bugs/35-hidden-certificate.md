# 35. A till gave a receipt for a payment that it never counted
**State:** fixed.

## How it showed
A payer hid a certificate for 40 days, signed that all before were receipted, and then showed it. The till's balance stayed short, and *checked*.

## Cause
The till drops old takings on the payer's word, and took any certificate below that number for one that it had counted.

## Fix
Such a certificate makes the till forget its upper bound and fetch a statement, which counts the payment. The balance is not *checked* meanwhile.
The payment has no line of its own, since the till cannot tell it from one that it has dropped.

## Tests
`a_certificate_that_its_payer_hid_for_forty_days…` in `crates/ledger/tests/stories/old_takings.rs`, which is the first case.

## Cost
One statement whenever a dropped certificate is shown again. Not measured.

## Review
A second reader found no way to lose the payment, by reading: a restart before the statement comes leads to a summary, which differs. Anyone who replays a dropped certificate can make the till fetch a statement, one at a time.
