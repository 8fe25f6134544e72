# 29. A payment or a text to a member who then left stayed pending for ever
**State:** partly fixed. A payee who is gone for good, and whom the steward has not let leave, still keeps it pending, for which no fix is possible. Since [checkpoints](../checkpoints.md) it no longer keeps the payer's books open. Nothing is lost, and nothing false is shown.
## How it showed
It was found by reading, and then shown in the simulator: the payee switches off, is paid and written to, and leaves. The payer's handset tried both for ever.
None of its later orders could say that all before were receipted, so its witnesses could drop none of its certificates.
## Cause
Only the payee's receipt or ack ended a delivery, and nothing heeded the charter.
## Fix
Once the payee has left they are tried for most of a day more, by a count of tries, in case their handset is still on.
- The payment then ends as `unreceipted`, "Paid, not confirmed". It is not called *completed*, which promises that the payee holds the certificate. A member leaves only at zero, and that sum counted the payment.
- A text shows `recipient_left` at once, and is no longer counted as waiting. Its probes stop, and begin again if the steward undoes the leaving.

A payee who has not left may only be away. It was tried to have the payer say, after 40 days of their silence, that nothing is owed a receipt. The books then closed, but the payer's handset held the only copy of that certificate.
If it was lost, the payee never got one, and showed a checked balance without the payment until their next start. That is worse than one account's log growing, so it was undone.
## Tests
`a_payment_and_a_text_to_a_member_who_has_left_do_not_stay_pending` in `crates/sim/tests/growth.rs`, and `once_a_silent_payee_has_left_the_payers_orders_say_again…` in `stories/stewards_word.rs`.
`a_payee_who_was_long_away_gets_the_certificate…` in `stories/closing_the_books.rs` fails with the rule that was undone.
## Cost
The API has one more state of a payment, and one more field of a text. The count of tries begins again at each start. A member who is brought back after that gets the certificate from the witnesses, since [bug 130](130-a-leaver-who-is-brought-back.md).
## What is left
*No rule can end the payment.* Take a payee who never comes back, and one who comes back a day after the rule has acted. Until then every other node hears the same from both, so the rule does the same for both.

| it could | but |
|---|---|
| Show the payment as completed | The first requirement allows that only when the payee holds the certificate |
| Release or refuse it | It has five votes, and a certified payment never reverts |
| Stop delivering it, under any name | The second payee is then owed a certificate that nobody sends. That was the rule that was undone |

So the payer must go on trying, and *pending* is the true word. Only the steward can know more, and says so by letting the member leave. The promise that every payment ends therefore needs its payee in reach, as well as its witnesses.

*The books could close, but not by any small rule.* The payer's witnesses keep all that payer's later certificates too, and a replacement handset walks through them.
They could keep just the one if an order could name it. That takes a new kind of order, a list of such numbers in the signed totals, and a way for a blank handset to fetch them. It was not built, since it changes the certificate's published layout, and what closings and statements sign, to save only space.
Nothing less will do. Witnesses see the same orders whichever of the payments since the last *receipted* flag is the one that is owed, and cannot check a receipt, so they must keep them all unless they are told.
Nor can they work it out from stamps, by keeping whatever was 40 days old when the flag was set again. A payer that was given a false date would then set it too soon, and the certificate would be dropped.
The copies that three seats keep for [a member who has left](130-a-leaver-who-is-brought-back.md) could be kept for a silent payee too, and the payer then give up. That was weighed and not built.
The payer cannot tell that those seats have the copy, and no peer restores one to a seat that was wiped or off. It would trade space on a relay for a payment that an honest member never gets.
The steward should let such a member leave, which takes a balance of zero. A handset that missed that amendment goes on trying until it fetches the charter.
`a_payment_to_a_member_who_is_gone_but_has_not_left_does_not_stay_pending` and `a_payee_who_is_long_gone_does_not_keep_the_payers_books_open` are expected to fail.
## Review
A second reader followed the new state through the API, the command line, the CSV, the pages and the run records. The till's total of refunds left out an `unreceipted` one that its page showed as refunded,
and the warning against paying one sale twice ignored the state. Both are mended, with tests in `crates/daemon/tests/forms.rs` and `tests/browser/paying.test.js`.
A late receipt does not change the state. The feed has no notice of it, and an old backup can show it for a payment that had been completed: `docs/api.md` now says both.
Two tests went with the rule that was undone. Another reader found the first replaced by one that is stricter about the certificate, and by an expected failure for the books.
The second, of an old backup whose payee is away, had no successor. `a_backup_does_not_skip_a_certificate_that_a_payee_is_still_owed` now demands that such a request is completed, and paid once.

A third reader checked, by reading, the argument for leaving the rest. The payment is certified and counted in both balances, the payer and its witnesses keep the certificate, and no limit on deliveries or on a log drops or refuses anything.
So it costs only space, retries, and a longer walk for a replacement.
