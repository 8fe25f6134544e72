# 161. If `c985e28` had ever closed the books, a new payment on a blank handset lapsed at a restart
**State:** fixed. What was left of it needed a version that was never released, whose formats are now refused, so its expected failure is deleted.

## How it showed
A tester of the operator's tools found it on real processes. After the upgrade a member recovered on a blank handset, paid, and switched it off and on before the ward had answered. The payment ended as *lapsed*.

## Cause
Closed books keep a filter of the marks of takeovers, by which such a handset knows that its request is not among them. Totals from before that had none, and stood for a full filter, which every later closing carried on.

## Fix
They now stand for an empty one, since no request of this version's can be in them. An earlier version's request can, so the filter is not trusted for it. It is known by having no *means*, the row that says how the account stood when it was keyed in: `c985e28` wrote none, and the upgrade drops those of later versions (`trace_line` in `wallet/purse/closed.rs`).

## Tests
In `ledger/tests/stories/closing_the_books.rs`: `a_blank_handsets_payment_outlives_a_restart_though_the_first_release…`, and `an_earlier_versions_request_is_not_paid_again…`, which pays twice with the empty filter alone. `an_upgrade_leaves_no_pending_request_its_means` is in `daemon/tests/upgrade.rs`. The first case was run again on real processes, and the payment was completed.

## Cost
A new format. A request that a version after `c985e28` keyed in, and that turns out to be older than the closed books, now lapses where it might have been paid or released.

## What is left
A filter that a version in between has filled stays full. Five witnesses have signed it, and the marks that it hid are gone with their certificates, so to empty it could pay a request twice. `and_though_a_later_version_has_filled_the_filter` is expected to fail.
