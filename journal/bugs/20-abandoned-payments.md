# 20. A payer's abandoned payment left its payee unchecked for ever, and blocked the payee's own payments
**State:** partly fixed. Nothing is blocked. The balance stays unchecked where the witnesses cannot show that the payment failed.
## How it showed
A payment had three votes when its handset was lost. After the payee's next restart no statement was ever exact, and a payment between the two bounds waited for ever, with all those behind it.
## Cause
A statement's upper bound counts open votes, and only the payer can close them.
## Fix
When two statements in a row have the same gap, the payee also asks two narrower questions (`wallet/open_votes.rs`, `papers::Scope`).
- Four witnesses that have not voted state the bounds. Two signers of any certificate are among any four, so one liar cannot hide a taking. The balance is then checked.
- Five witnesses state what they hold certificates for. A payment that needs more than they or the till can prove could not be certified, and is refused. The balance stays unchecked.

The first trial took a gap that had stood for a while to be empty. One liar could then lower *least* each time, and so understate a balance.
## Tests
`stories/spending_takings.rs`: `a_payees_balance_is_checked_though_a_payer_has_left_a_payment_half_done` and `a_payees_own_payments_do_not_wait_for…` (the first cases, with more counts of votes),
`whichever_witness_lies_an_abandoned_payment_neither_hides_a_taking_nor_adds_one`, and `a_forgotten_taking_that_only_a_dead_witness_holds_keeps_the_balance_unchecked`.
## Cost
The top two bits of a statement's challenge name its scope, so the challenge has 30 random bits. No more questions are sent than before.
A refusal takes eight inexact statements first. If a till has forgotten a taking whose certificate only witnesses out of reach hold, a payment that needs it is refused until one returns.
## What is left
With four votes, or with three and a dead witness among the rest, the payee's balance is unchecked after a restart until the payer's key settles that number. It can still be spent.
The witnesses then look exactly as they would if the dead or lying one had cast a fifth vote, and the till had been paid and forgotten it.
The steward should have the payer recover their account on any handset. `a_payees_balance_is_checked_though_a_payer_has_left_a_payment_with_four_votes` is expected to fail.
