# 119. After a till's clock had been changed, the day's total took off the wrong refunds, and its export had the wrong day
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. A till whose clock stood still overnight showed −35.00 for a day of 5.00, since it took off yesterday's refund. One whose clock was put right
during the day showed 52.00 for a day of 12.00. *Export* had yesterday's lines in the first case, and one of the day's four in the second.

## Cause
[Bug 30](30-till-with-a-wrong-clock.md) gave each taking a date by radio. A payment had only a reading of the handset's own clock, which was held against a later reading. So was every line of the export.

## Fix
A payment keeps the date by radio at which it was keyed in. If no relay had given the date by then, it keeps the date on which it was certified.
`Today` in `crates/daemon/src/api/till.rs` is the one rule for what falls in the day. The total goes by it, and so does the export, which asks for the statement with `today=true`.

## Tests
`the day's refunds and its export are the same after the till's clock has been changed`, in `tests/browser/till.test.js`, fails without the fix. Both first cases were run again on real processes, and pass.
No test keys a refund in before the handset has the date.

## Cost
The disk's format changed: a payment's row is one to nine bytes longer (`extend_payments` in `daemon/src/format.rs`).

## What is left
A payment that an earlier version finished has no such date, and its day is worked out from the clock as before. That matters only on the day of the upgrade, or if the clock was then ahead.
The time that is shown on each line is still the handset's own, and so is the order of the recent names.
