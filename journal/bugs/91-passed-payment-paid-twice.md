# 91. A payment that a later one had passed could be paid twice
**State:** fixed. It came with a fix to [bug 20](20-abandoned-payments.md), and was never released.
## How it showed
In a review of that fix. Two copies of a disk held a request for 500 whose funds could not be decided. One copy was paid more, and made the payment. The other let a later payment pass it, and in the end paid the 500 again.
## Cause
A handset knows an unmarked order by its turn: it stands for the first request in line, unless that one must be marked. Letting a payment pass changed both the line and `must_mark`, so the copy took its own request's certificate for a stranger's.
## Fix
How this handset will sign a request is now kept apart from how another copy may have signed it (`needs_mark` and `oldest_in_line` in `wallet/payments.rs`).
`must_mark` never changes, and an unmarked order stands for the oldest request, here and in closed books. Every request that was in a line when it was reordered is signed with a mark.
## Tests
`a_payment_that_has_been_passed_is_still_known_by_its_turn…` in `stories/spending_takings.rs` is the first case.
`payments_that_pass_each_other_are_made_once…` mixes such payments with chained refusals and releases, restarts and old backups, by chance. It runs 6 seeds, and passed 120 once.
## Cost
None measured.
## Review
A second reader broke it with three copies of a disk. One let a payment pass the oldest request. A second, which had not reordered its line, learnt of that payment and then made the oldest with no mark.
A backup that held only the oldest could not know that order, and showed as released a payment that was completed.
The order that follows one that went out of turn is now marked, whichever copy signed that: `a_payment_that_another_copy_has_passed_is_known_to_a_backup_from_before_that`.
