# 182. One liar had an old backup called checked
**State:** fixed.

## How it showed
A model that read the code found it (L3). A story showed 49 as checked, for -451.

## Cause
*Checked* was a state that three places could set. Only one of them looked at the account's own numbers, and only if the takings were borne out at that instant. A backfill that ended later skipped it.

## Fix
`checked_at`, in `crates/ledger/src/balance.rs`, works it out from the evidence each time, and needs both halves. A handset whose takings are borne out and whose numbers are not makes a claim. *Check now* puts the numbers in doubt too.

## Tests
`one_liar_does_not_hide_a_forgotten_payment…` failed before.

## Cost
One claim, in the case that was wrong.
