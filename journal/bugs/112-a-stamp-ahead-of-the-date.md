# 112. A chain whose first order was settled unheard waited until the date caught up with its stamp
**State:** fixed.

## How it showed
In a swarm with both a steward and wrong clocks. A payer missed the seal of a payment, and chained two more to it. All three were still pending over six hours later, among seven witnesses that answered every try.

## Cause
A witness does not show the certificate of a settled order in a batch that has others, if that certificate is young, since its payer has most likely heard it. It took any stamp ahead of the date for young.
The valley's date had gone back, so the payer was never shown it. The rest of the chain got votes, but those count only in a certificate that certifies its head.

## Fix
`answer_settled` in `crates/ledger/src/witness/tour.rs`. A stamp is young only within 100 s of the date, on either side.

## Tests
`a_payer_is_told_how_the_head_of_a_chain_was_settled…` in `crates/ledger/tests/stories/paying.rs`.

## Cost
None where the date stands. Not measured otherwise.

## Review
A second reader played random stories of backups, running copies and chains against it ([bug 96](96-restarted-market-day.md)), and found nothing. Its test fails without the fix.
