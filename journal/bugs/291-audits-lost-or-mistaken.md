# 291. A kept audit was overwritten, given as new, or stopped its handset
**State:** fixed.

## How it showed
A model, testing the operator's tools. A later audit replaced the only record of a loan and its repayment. After a moment of full disk, `harrow steward audit` printed the previous audit. An audit that listed a withheld admission made the handset answer 507 once that was taken back.

## Cause
`is_repeat` compared only the sums brought forward. A request for an audit was not saved. Kept audits had to name only listed members.

## Fix
An audit replaces the last only if it lists all its payments. Incomplete ones replace each other by the same rule, so they no longer push out the complete ones. The request is saved until the audit ends. A kept audit is read without the zero balances of those who are not members.

## Tests
`an_audit_whose_payments_net_to_zero…`, `an_audit_that_was_asked_for_goes_on_after_a_restart` and `a_kept_audit_opens_after_an_admission…`

## Cost
One row.
