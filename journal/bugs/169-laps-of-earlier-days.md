# 169. After days without a quorum, a handset's question for a statement went unanswered for hours more
**State:** fixed.

## How it showed
A tester of the core found it on real processes. Three relays were off for days, while a blank handset had a payment pending. When one came back, others paid at once, and that payment waited for up to eight hours.

## Cause
A till repeats one question until it is answered. Each witness remembers how far each of a question's 32 laps has got, and drops a draft that is not ahead of that. The failed tries had used up all the laps.

## Fix
A witness remembers laps under a name that changes every five hours or so, and less often behind a backlog (`witness/statements.rs`), as it does for inquiries.

## Tests
`a_question_that_was_repeated_for_days_without_a_quorum_is_answered_once_there_is_one`, in `ledger/tests/stories/dead_witnesses.rs`, fails without the fix. In one more run of the first case the payment took 0.4 hours.

## Cost
A draft that is on its way as the name changes can be passed on twice.
