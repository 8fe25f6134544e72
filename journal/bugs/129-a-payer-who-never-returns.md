# 129. A payee never got the certificate if the payer's handset died for good
**State:** fixed. A balance can still be behind, but it [says as of when it is true](../till-answers.md), and the member can have it checked.

## How it showed
A tester of the clients found it, on real processes. Bob was out of range, and Ann paid him. The quorum signed, her handset died, and she did not recover the account.
Twelve hours after Bob was back he had no certificate, and showed his old balance as checked. After a restart a statement put his balance right, but he still had no taking to list or refund.

## Cause
Only a device with the payer's key ever delivered a certificate. Witnesses watched only open numbers, and a payee who has not restarted has no cause to ask anything.
The existing story of a payer who dies passed because its payer recovers at once.

## Fix
Witnesses ask the payee about every payment that no later order has called receipted, and show the certificates that it lacks. [balances.md](../../docs/balances.md#notices) has the rules, and `witness/reminders.rs` the code.

Every member's last payment is such a one, so the question had to be cheap. It takes about three bytes a payment, and one question names all of a payee's. Three seats ask, and each saves the answer.
They wait until the ward has not paid that payee for some hours, and until the relays are idle.

Two other ways were considered and not built.
- The payee could fetch the certificates behind a surplus in a summary or a statement. But a running handset asks for neither. It need not even have been away, since the payer can die before it hears the seal.
  So every handset would have to poll every ward for ever, and a poll is five summaries.
- The payer could tell its witnesses of each receipt. That is one more message for each payment, and says nothing if it is lost.

## Tests
In `crates/ledger/tests/stories/reminders.rs`. The first case is `a_payee_who_was_away_gets_the_certificate_though_its_payer_never_returns`. The others have a payer that dies before the seal, two dead witnesses, a forged answer, busy relays, and a count of the messages.
All of them fail if no reminder is sent. The tester's two cases were run again on real processes, once each. Bob had the certificate within an hour of coming back.

The swarm passed 200 seeds each of the plain storm, `--deaths`, `--steward`, `--growth`, `--liars` and `--tills`, 30 of `--crowd`, and 12 of `--days 12`.

Five older stories were changed, in what their network loses and in no assertion.
- Four need a till that lacks a taking, which a reminder now brings, so they lose reminders: `a_statement_that_leaves_room…`, `false_summaries_neither_pass…`, `a_certificate_that_was_stamped_ahead_does_not_pay_a_blank_tills…` and the expected failure `three_liars_in_two_wards…`.
- `a_question_that_was_lost_does_not_keep_a_later_start_unchecked` passed only if a random scrub fell outside its first day, and the new timer moved the dice. It now loses that scrub's questions too.

## Cost
Two new messages and two new tables at a witness. Old databases open as they are, and their unreceipted payments are asked about once.

| reference scenario, one run each | relays' airtime before | after | payments p99 before, after | texts p99 before, after |
|---|---|---|---|---|
| `market-day` to 11:00 | 9,898 s | the same, frame for frame, until 14:32 | 748 s, 748 s | |
| `market-day`, its first 28.5 hours | 32,829 s | 33,851 s | 467 s, 467 s | 25,528 s, 25,606 s |
| `ordinary-day`, its first 25.8 hours | 25,478 s | 25,686 s | 28 s, 36 s | 471 s, 532 s |

Nearly all of market day's extra airtime falls between midnight and 03:00. Every promise was kept, and every node came to rest.
The runs before the fix stopped early at those hours. With reminders still going both run to hour 36, and have then taken 34,146 s and 26,276 s.

A replaced or restored handset may be shown a few old certificates again, which it lists as recovered. A payee who is gone for good, and has not left, is sent three short parcels a day by each ward that has paid them.

## Review
A tester of the fix found two holes, on real processes.

**A payee who had missed a relay's replacement was never shown the certificate.** It tagged its answers under the old key, the new relay dropped them in silence, and nothing made the handset ask for the amendment.
A seat now meets a wrong tag with an empty reminder, which the handset takes as a doubt about its charter, and asks again within ten minutes. Anyone can send a wrong tag, so that happens for every second question at most, and a handset's doubts are already rationed.
A forger can thereby make the gaps between unanswered questions reach a day sooner. The story is `a_payee_who_missed_a_relays_replacement_is_told_to_fetch_it_and_gets_the_certificate`, and `forged_answers_do_not_keep_a_witness_asking` holds the bound.

**Each wait brought only three certificates,** so twelve took 68 minutes in a small ward. A seat now follows up after two minutes, about only what was lacking, for as long as that shrinks.
A lying payee gets one follow-up for nothing, and each further one only by confirming a payment for good. The story is `twelve_certificates_follow_the_first_reminder_within_minutes`, and `a_payee_who_goes_on_lacking_them_all_is_followed_up_only_once` holds the bound.

The tester's scripts were run again, once each. The payee had the certificate 63 minutes after coming back with one relay replaced, and 26 with three. The twelfth certificate came 13 minutes after the first.
A third hole is in [bug 130](130-a-leaver-who-is-brought-back.md#review). Both stories fail without their fixes. Neither fix sends anything while tags are right and nothing is lacking.

**Reminders were suspected of feeding the storm's jam,** since one run without them left 229 payments and 464 texts at hour 36, and one with them 874 and 1,466. That was luck.
With every parcel logged, two draws of `market-day-storm` sent no reminder at all in 36 hours. They left 733 and 571, and 554 and 826. With the reminders' timer off from hour 14 they left 687 and 691, and 556 and 1,063.

**A jam that outlasts their day of waiting did let them all in,** at up to 30 an hour from each of 35 witnesses. In a jam a witness now sends one an hour (`in_a_jam_that_outlasts_that_wait_they_only_trickle`).
On the storm with ordinary days after it, every witness was at that limit from hour 45 to 60. Market day's last payment then ended at hour 60.9 in place of 65.2, and its last text at 71.7 in place of 72.3. That is one run each, so the gain may be luck.

**The waits were not saved,** so a relay that restarted more often than it waited never asked. For what was on its disk at the start, a seat now also goes by the date by radio and the payment's stamp, and asks when four waits have passed, or a day more while relays are busy.
A false date can only bring that one question forward, or leave the old rule in force. The story is `witnesses_that_keep_restarting_remind_all_the_same`. Both stories fail without their fixes.

**The news of a member's return has no stamp,** so its wait still began again at each restart. It now counts as old, and a seat that starts with such news unconfirmed sends it without a wait.
That costs one question at each start until the member has answered. `witnesses_that_keep_restarting_tell_such_a_member_too` fails without the fix.

## What is left
Until the first reminder comes, the payee's balance lacks the payment and still shows as checked, and every node may call itself settled. That is half an hour in a small ward and 4.7 hours in one of 1,000, or three times that with two seats dead.
Further payments to that payee can make it four times as long, and busy relays add a day. After a long absence it can take as long as the absence did, up to a day.
No rule can do better than a bound, since the payee hears nothing, exactly as if nobody had paid. A shorter one costs airtime while a market trades. `a_balance_that_lacks_a_dead_payers_payment_is_dated_before_it…` holds the balance to its date.

While a jam lasts, true or falsely claimed, a witness with many payees to ask gets through 24 a day. One that restarts asks again from the start those who have not answered, so with short runs and many payees who are gone, it may not reach the last. The other two seats are not held up by that.

A question names 40 payments, so a payee with more that are unconfirmed waits again for each 40. So does one who loses all three certificates of one answer.

A sale link is only ever on the payer's handset. If it died with that, the till has the taking, and says of the sale that it cannot tell.
