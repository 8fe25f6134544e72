# 456. Two jammed days of release 0.2.0 ended with "wrong balances"
**State:** explained by reading, and not rerun. A model that read the release notes listed it (K13).

## How it showed
At a3299287, `real-day` in valleys 6 and 7 ended with 19 and 2 wrong balances, and 29 and 4 audit mismatches. In those runs 15 and 2 payments never reached their payees.

## Cause
That commit's checker took the truth to be the sum of the certificates that payees held (`bounds` in `scenario/src/promises/books.rs`). A payment that is certified and still on its way therefore makes the audit differ for two members.
That allows 30 and 4 mismatches, less one for each member who is in two such payments, against the 29 and 4 that were seen. A handset is called wrong if it counts such a payment, as its payer rightly does, and as a payee does whose check has proven it. 19 and 2 are within the same bounds.

## Fix
None is needed for the balances. The payments were late because of [the jam](58-jams.md).
