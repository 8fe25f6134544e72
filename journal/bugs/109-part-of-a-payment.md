# 109. A checked balance counted part of a payment
**State:** fixed.

## How it showed
In a swarm with both a growing exchange and wrong clocks, a handset showed as checked a balance that the account had never had. It lasted four minutes, until a late payment arrived.

## Cause
A statement counted a payment that was certified and had not reached the till. Another payment, which the statement did not count, arrived first, and its stamp could not show that.
The till set the second against the first, as it must, and so counted only the difference. That is a sound lower bound, and calls for another statement.
But an earlier statement had shown that the till had forgotten nothing, and it took that to make any later one exact.

## Fix
`hear_statement` in `crates/ledger/src/wallet/till.rs`. A statement that shows more than was known to be missing ends the doubt only if it is exact itself.

## Tests
`a_checked_balance_counts_all_of_a_payment_that_has_not_arrived_or_none_of_it` in `crates/ledger/tests/stories/spending_takings.rs`. Without the fix it shows 250 as checked, where the account had 200 or 450.

## Cost
A till in that state is unchecked until its next statement, ten minutes later or more. It would have asked for that one when the late payment arrived. Airtime was not measured.

## Review
A second reader found no other way to a checked part of a payment, by reading. The same rule let a loose statement renew a replacement's lease, which is mended under [105](105-false-leases.md).
