# 20. A payer's abandoned payment left its payee unchecked for ever, and blocked the payee's own payments
**State:** partly fixed. Nothing is blocked. The balance stays unchecked where the witnesses can neither show that the payment failed nor finish it.
## How it showed
A payment had three votes when its handset was lost. After the payee's next restart no statement was ever exact, and a payment between the two bounds waited for ever, with all those behind it.
## Cause
A statement's upper bound counts open votes, and only the payer can close them.
## Fix
When two statements in a row have the same gap, the payee also asks two narrower questions (`wallet/open_votes.rs`, `papers::Scope`).
- Four witnesses that have not voted state the bounds. Two signers of any certificate are among any four, so one liar cannot hide a taking. The balance is then checked.
- Five witnesses state what they hold certificates for, and the voters among them send the abandoned batch round again (`finish_abandoned` in `witness/statements.rs`). That usually finishes it.
  If not, a payment that needs more than they or the till can prove could not be certified, and is refused. The balance stays unchecked.

The first trial took a gap that had stood for a while to be empty. One liar could then lower *least* each time, and so understate a balance.
## Tests
`stories/spending_takings.rs`: `a_payees_balance_is_checked_though_a_payer_has_left_a_payment_half_done` and `a_payees_own_payments_do_not_wait_for…` (the first cases, with more counts of votes),
`whichever_witness_lies_an_abandoned_payment_neither_hides_a_taking_nor_adds_one`, `…with_four_votes` and `a_forgotten_taking_that_only_a_dead_witness_holds_is_found_and_can_be_spent`.
## Cost
The top two bits of a statement's challenge name its scope, so the challenge has 30 random bits. No more questions are sent than before.
A refusal takes eight inexact statements first. A half-done payment may be finished in its payer's absence, and its payee gets the certificate only when the payer's key is next used.
One that cannot be finished costs a tour at every third question, which is every three hours in the end.
## What is left
The witnesses cannot finish a payment if it is from a later round, if its key has since opened one or been moved, or if a curb stops it. With four votes, or three and a dead witness among the rest, the payee's balance is then unchecked
after a restart until the payer's key settles that number. It can still be spent. The witnesses look exactly as they would if the dead or lying one had cast a fifth vote, and the till had been paid and forgotten it.
Should that be so, a payment that needs that taking is refused until the dead witness returns. The steward should have the payer recover their account on any handset.
`a_payees_balance_is_checked_though_a_payment_with_four_votes_cannot_be_finished` is expected to fail.
## Review
The first fix refused a payment that the member could afford, when a blank till had forgotten a taking whose certificate only a dead witness held. It also left four votes unchecked for good.
Both come from leaving a signed order undecided, so a second reader had the voters finish it. That needs nothing that a clerk who repeats a batch could not already do.
Two tests changed with it: cases that demanded *refused* or *unchecked* now demand the true balance, and the refusals are kept for a payment that cannot be finished.

Two liars can pass the non-voters' statement, if two honest witnesses also lack both the vote and the certificate for as long as three statements take. Four summaries have the same limit, and `docs/protocol.md` states both.
No money can be spent twice that way. Five signers would close the gap, but a payment with three votes has only four non-voters.
