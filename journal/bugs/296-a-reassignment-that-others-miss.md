# 296. A reassigned opening balance left a checked balance and a finished audit wrong
**State:** fixed, with [bug 451](451-a-correction-passed-the-limit.md).

## How it showed
A model, testing reassignments on real processes. Two handsets that were 40 amendments behind showed their old balances as checked for half an hour. A finished audit changed its balances.

## Cause
A balance had never depended on the charter's edition. The desk worked a finished audit out again under today's charter.

## Fix
For a member whose opening balance can move, a witness's view counts only if the handset has that witness's edition. The desk gives a finished audit as it kept it.

A damaged `expected.json` of an earlier release stops admissions, with an error that names the cure. That is meant: the list may say who is owed a limit.

## Tests
`a_handset_that_starts_without_the_correction_calls_no_balance_checked` and `a_finished_audit_does_not_change_with_an_opening_balance`.

## Cost
In an exchange that kept opening balances for later members, such a member's balance is checked only once the handset has the whole log.
