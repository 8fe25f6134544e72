# 177. Audits were clean again five days after a double spend
**State:** fixed.

## How it showed
A model, reading the code.

## Cause
A witness ignored a second order at a settled number, and dropped both certificates with their age. So did the desk.

## Fix
`Conflicts`, in the ledger, notes each such number. No record that certifies one is ever stale, so witnesses keep them, pass them to peers and show them to an auditor, and the desk keeps them too.

If the second comes after the first was dropped, the archive still has the first's order. `harrow audit` reads that. The desk cannot verify it, so each page says whether the witness has a conflict, and three such words are a finding.

A second certificate at a number that has left the archive too, over 1,000 orders back, is not noticed.

## Tests
`a_double_spend_fails_every_audit_after…` and `the_desk_finds_a_double_spend_that_is_older…`

## Cost
One byte on each page of an audit.
