# 03. A request that came back with an old backup was paid twice
**State:** fixed.

## How it showed
A request was keyed in under a clock days ahead, backed up while pending, and paid. A week later the backup was restored, and paid it again.
A cheat who moved the radio's date both ways could do the same to a true clock.

## Cause
A device that skipped closed numbers kept any request that the clocks made too young to be among them.

## Fix
No date is asked. The device keeps only what it has keyed in since its start and never sent. A request from before the start is never signed again.
One that it has sent since the start goes on only when its payee has said that it was not paid ([23](23-lapsed-with-no-outcome.md)). See `wallet/purse/closed.rs`.

Saving the radio's date with the request cures the first route and not the second. Trusting a request's age within one start fails when the valley's date leaps.

## Tests
In `crates/ledger/tests/stories/closing_the_books.rs`: `a_request_that_was_keyed_in_under_a_clock_days_ahead…`, `a_request_is_not_paid_again_when_a_cheat_moves_the_date…`
and `a_request_that_was_paid_unheard…`. The first case was run again on real processes.

`a_young_request_on_an_old_backup_is_paid_once…` demanded that a backup sign a request because of its date. `a_young_request_on_an_old_backup_keeps_one_outcome…`
takes its place: the request is completed if it had been paid, is released if not, and keeps that outcome through two restores.

## Cost
A young request on a device that is behind the closed books is released where it used to be paid, and must be keyed in again. The first payment of a guest that was last used before
a closing, or of an old disk that was put back unannounced, waits for its payee's answer, and is never signed again after a quarter of an hour without one. Neither was measured.

## Review
A second reader found one more route to a second payment, a payee who lies, and it is mended under [23](23-lapsed-with-no-outcome.md#review).
The replaced test is as strict about paying once, and stricter about the outcome, which must now survive from before the restore. What it no longer demands is the cost above.
