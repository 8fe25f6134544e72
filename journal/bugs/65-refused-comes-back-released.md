# 65. A refused payment in a backup older than the closed books came back as released
**State:** fixed.

## How it showed
A request was backed up while pending, and then refused. A week later the backup was restored, and showed it as *released*, "cancelled in time". The fix of [23](23-lapsed-with-no-outcome.md) brought this.

## Cause
The payee knows only that a request was not paid, and the payer took that for a release. The void that says which it was is in the closed books.

## Fix
Each request is saved with the funds that the member had when they keyed it in. It is released only if those cover it beside all that the member has spent since, and the steward
has since neither frozen the key, changed the limit, nor let either party leave. Nothing can then have refused it. Otherwise it ends as `lapsed`, which names no cause, with `said_unpaid` set.
See `was_never_refused` in `wallet/purse/closed.rs`.

Releasing only what the disk knows that the member had cancelled would leave a payment on a spare device, which never had any outcome, without one.

## Tests
`a_request_that_was_refused_does_not_come_back_from_an_old_backup_as_released` in `crates/ledger/tests/stories/closing_the_books.rs`.
The first case, the outside check's `old_backups_whose_payees_hold_nothing`, was run again.

## Cost
One more row on the disk for each pending request, and a new field in the API. An unpaid request that may have been refused has no outcome in a run's record, even if it never had one before.

## What is left
A handset that has not yet heard of a freeze or a lower limit cannot allow for it. It asks for amendments when it starts, and so normally has them long before it asks the payee.
