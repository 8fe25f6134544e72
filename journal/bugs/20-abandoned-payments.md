# 20. A payer's abandoned payment left its payee unchecked for ever, and blocked the payee's own payments
**State:** partly fixed. An abandoned payment blocks nothing, and gives no wrong answer, but can leave a balance unchecked. Three liars in two wards can still pass an old backup as current:
no cure is free of airtime, and the cheapest was built and undone, since it deepened the jam on a restarted market day.
## How it showed
A payment had three votes when its handset was lost. After the payee's next restart no statement was ever exact, and a payment between the two bounds waited for ever, with all those behind it.
## Cause
A statement's upper bound counts open votes, and only the payer can close them.
## Fix
When two statements in a row have the same gap, the payee also asks two narrower questions (`wallet/open_votes.rs`, `papers::Scope`).
- Five witnesses that have not voted state the bounds. Three signers of any certificate are among any five, so two liars cannot hide a taking. The balance is then checked.
- Five witnesses state what they hold certificates for, and the voters among them send the abandoned batch round again (`finish_abandoned` in `witness/statements.rs`). That usually finishes it, and needs nothing that a clerk who repeats a batch could not already do.
- If it does not, a payment that needs more than they or the till can prove waits, and later ones go before it (`give_way` in `purse/signing.rs`). All that were in line are marked, so that a backup knows them out of turn.

Three earlier rules gave wrong answers. Taking a gap that had stood for a while to be empty let one liar understate a balance. Taking the word of four non-voters let two liars do so, with two witnesses that lagged.
And refusing the payment that now waits was a guess: the member may have had the money.

Four summaries had the same weakness as four non-voters: two liars and two witnesses that lagged could pass an old backup as current. It now takes five (`wallet/freshness.rs`).
## Tests
`stories/spending_takings.rs`: `a_payees_balance_is_checked_though_a_payer_has_left_a_payment_half_done` and `a_payees_own_payments_do_not_wait_for…` (the first cases, with more counts of votes),
`whichever_witness_lies…`, `…with_four_votes`, `a_forgotten_taking_that_only_a_dead_witness_holds…`, `two_liars_and_two_witnesses_that_lag…`, `a_payment_that_needs_an_undecided_taking_waits…` and `a_payment_that_goes_out_of_turn…`.
The first two demanded the guesses. With three votes they now demand that the payment is finished, and the balance true by the audit. Where it cannot be finished they demand *pending*, not *refused*. Two votes took over the old case.
`stories/restarting_handsets.rs`: `two_liars_and_two_witnesses_that_were_cut_off…`, and the control `a_balance_is_checked_with_two_of_its_witnesses_dead…`. Two tests that counted four summaries now count five, and a third was renamed.
## Cost
The top two bits of a statement's challenge name its scope, so the challenge has 30 random bits. No more questions are sent than before.
A half-done payment may be finished in its payer's absence, and its payee gets the certificate only when the payer's key is next used, or [a reminder](129-a-payer-who-never-returns.md) comes. With three votes, the payee's balance is checked only after that.
Later payments pass one that waits after eight inexact statements, and that count begins again at each start. One table is new, with a row for the request that went out of turn.
A payment that cannot be finished costs a tour at every third question, which is every three hours in the end.

Every handset asks for a fifth summary after every start, and a check needs five of the ward's witnesses. With three dead in two wards, it can take a statement.

| `market-day`, stopped at 07:00, one run each | relays' airtime | handsets' airtime | balances still unchecked |
|---|---|---|---|
| four summaries | 4,208 s | 15,230 s | 94 |
| five | 4,674 s | 17,210 s | 298 |

A whole `market-day` with five, seed 1, kept every promise and left nothing pending. Payments took 58 s at p50 and 210 s at p99, texts 26 s at p50, and the relays sent for 34,645 s.
## What is left
The witnesses cannot finish a payment if it is from a later round, if its key has since opened one or been moved, or if a curb stops it. Unless five witnesses can deny having voted for it, the payee's balance is then unchecked
after a restart until the payer's key settles that number. The rest of the balance can still be spent. The steward should have the payer recover their account on any handset.

*Unchecked* is the true answer there. The witnesses look exactly as they would if two of them had voted in secret, and the till had been paid and forgotten it. Nor may a witness that has promised a later round vote in the first,
since the payer may hold a clearance for another order. Only a new round could settle it, and only the key's holder can open one. Letting witnesses open rounds was not tried: it changes the rules that keep money safe, to mend no wrong answer.
`a_payees_balance_is_checked_though_a_payment_with_four_votes_cannot_be_finished` is expected to fail.

Summaries still have a limit. Each seat relays one seat of the other ward, so three liars in two wards, with two witnesses that missed a payment, can spoil all five. An old disk that was put back unannounced then shows its old balance
as checked until its scrub, and may refuse a payment that the member could afford. Only a statement from every ward after every start would prevent that, which the relays cannot carry. Restore with `harrow recover`, which fetches them.
`three_liars_in_two_wards…` in `stories/restarting_handsets.rs` is expected to fail.

No cure leaves a plain restart as it is. Take that restart in two valleys. In one the disk is current. In the other it lacks a payment, whose three honest signers are among the seats that nobody asks, or that only a liar asks, and are out of earshot.
Every honest node that takes part hears the same in both. So more must be asked in both, or the handset must wait in both.

**What was tried.** The seat that is asked for totals first compared its log and its open votes with four peers, once for all the questions that it held, and skipped its next three routine comparisons to pay for that.
Then no honest seat lags, and the test above passed. But on the second valley's `market-day` with `harrow scale --restarts`, played to 10:30, it nearly doubled the backlog:

| `--seed`, one run each | relays' airtime, without and with | payments not yet paid, of about 13,500 | balances unchecked |
|---|---|---|---|
| 2 | 11,917 s, 12,406 s | 1,107, 2,172 | 3,278, 3,608 |
| 12 | 12,020 s, 12,414 s | 1,745, 3,174 | 3,278, 3,632 |

Both builds had [bug 96](96-restarted-market-day.md). Every member meets that morning, and the wrong answer takes three stolen relays, two that lag and a disk copied by hand, so the cure was undone.
The other cure, in which a witness asks three seats of each other ward, was not built. It triples those questions, and one dead relay would spoil three summaries, so that every start took a statement.
## Review
A second reader broke this fix twice. A payment that had been passed could be [paid twice](91-passed-payment-paid-twice.md), and one liar could [forge all five summaries](90-forged-summaries.md). Both are mended.
Giving way was played beside chained refusals and releases, restarts and old backups. It happens only while nothing is signed, so it never replaces an order.
A payment that passes can use up what the waiting one needed, which is then refused, and rightly so by then. `docs/protocol.md` now says so.
The changed tests are as strict as before about what is promised. Where they no longer demand a refusal, they demand the audit's balance, and that the payment behind is made.

A later reader confirmed that the payment with four votes cannot be finished as it stands. If two of its voters lie, five reports can rule it out, so its payer may hold a clearance for a rival. The balance is then rightly unchecked.

## Seed 121
`harrow swarm --splits --seeds 121` passes at f137975a. No fix was aimed at it, so that shows only that the seed no longer meets this bug.
A payment that hangs on a deadlocked order cannot be mended by letting witnesses open rounds either: no round can settle that number, and liars may hide a certificate for both. A refusal of the payee's payment would be a guess. The payee can release it.
