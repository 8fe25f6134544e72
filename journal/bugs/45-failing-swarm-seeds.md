# 45. Other seeds of the swarm failed
**State:** partly fixed. Every seed that was listed is traced and passes, but in `--growth` 20825 payments are still two and a half hours late.
## How it showed
Seed 5830; `--growth` 119, 20023, 20133, 20351, 20825, 21020 and 22199; `--steward --days 12` 15, 20 and 28. In four of them a handset was still asking for a statement at the end.
## Cause
Of those four: a lying witness inflated each draft that it began, and honest signers could only widen the bounds round its figures. The handset asked the nearest seat first and then drew one by chance,
with waits that grow to an hour, so it could ask the liar again and again.
A liar need not begin a draft to spoil it, either. A tour takes the cheapest way round, so it passes the same seats nearly every time, and a liar among them could lower, widen or swallow every draft. That kept a balance unchecked for good.
## Fix
- A witness gives no weight to a lone signer's claim to certificates that it neither holds nor has voted for. A true claim is restored by later signers (`witness/statements.rs`).
- A handset asks the seats in turn (`wallet/till.rs`).
- After five questions in vain it also asks for *detours*, tours that leave out two seats which the challenge names (`wallet/detours.rs`). Four leave out every seat, and 21 every pair.
  Honest witnesses drop a detour's draft that a seat which is left out has signed.
- A liar that forges senders could still end each detour. A witness passes on only the branch of a tour that has got furthest, and a forged draft can claim to be further on than any.
  A detour has no seat to spare and cannot fork, so a witness now drops only a copy of the very same draft (`name_detour` in `witness/statements.rs`).
  Such a liar could also claim a jam, which held detours back for as long as it lasted. It now does so for about a day.
## Tests
`stories/spending_takings.rs`: `a_liar_at_the_nearest_seat_does_not_spoil_the_statement_that_it_begins` and `a_till_asks_each_seat_in_turn…`, which now leaves detours out of its count.
`a_balance_is_checked_though_a_liar_widens_every_draft` and `…swallows_every_draft` try each seat, within six hours. `and_in_the_end_though_two_do` tries three pairs, within three days.
`a_balance_is_checked_though_a_liar_forges_drafts…` tries each seat, within six hours, and `and_in_the_end_though_it_also_claims_a_jam` one seat, within two days.
Seed 5830 and the seven `--growth` seeds now pass, but any change moves their dice, so that proves little.
## Cost
None measured. A statement that a lagging witness signs second may be drafted once more.
A till that goes on asking in vain sends four detours in every seven hours or so, or in every day and a quarter during a jam, and only while the relays in earshot are idle. They take the last free value of a challenge's top two bits.
## Review
Passing seeds prove little, so a second reader gave the two known classes tests that need no luck.
- The lying seat: `whichever_seat_inflates_the_statements_that_it_begins…` tries all seven.
- A run that ends during a scrub: in `--growth` 119, 20133 and 21020 the unsettled handset had restarted about two hours before the end, and was on the air in the last minutes. Nothing is stuck there, and nothing false is shown.
  `a_scrub_leaves_a_balance_unchecked_for_only_a_few_minutes` bounds it. The swarm can still draw such a seed. Calling the balance checked during a scrub would hide that, but each cause of real doubt would then have to be told from the scrub's own, so it was left.

`--steward --days 12` had got worse: 6 of seeds 15 to 28 failed, 20 among them, from the fix to bug 3. A new payment on a backup older than the books is traced, and it lapsed unpaid whenever its payee had once forgotten takings.
The payee's answer now says for how long its till has been running, which is two spans and no date: `a_new_payment_on_a_backup_older_than_the_books_goes_ahead…` in `stories/closing_the_books.rs`.
All 14 seeds then passed. Such a payment still lapses if its payee does not answer within about ten minutes.

A later reader tried the detours, by reading. A liar that also forged senders could spoil them, which is mended above. One that floods the witnesses, or drops what it should forward, still delays a check as it delays anything else.
`a_till_asks_each_seat_in_turn…` is as strict as before: it still demands that seven ordinary questions go to seven seats.
A third reader checked, by reading, that a detour cannot fork: a witness that gets no ack counts that seat as passed, which leaves too few to go on.

Three `--growth` seeds were played again on the code on which they had failed. All three are delays in a small valley, which the end of the run cut short.

| seed | what happened |
|---|---|
| 20825 | On one channel, some fifteen payments kept seven relays sending for over four hours after the storm. Two payments to the leaver were still in flight when the swarm took their balance for zero, so the desk was right not to let them leave |
| 22199, on c985e28 | On one channel, a replaced handset's payments and retries kept its relays busy until 20,000 s. The settler's text, sent at about 2,500 s, was stored nine minutes before the end, and its ack had not come back. It passes now |
| 39, on the first form of [2](02-two-faulty-witnesses.md)'s fix | The settler's texts were lost in the storm, and its probes were acked by the relays and not carried on. That fits an errand that is parked for three hours because its reader is at the market (`relay/by_hand.rs`), which was inferred from the frames. A probe that went as a text crossed in 36 s, a minute before the end. It passes now |

## A lodger's admission was hours late
At `38cf61c5` the swarm passed plain seeds 1 to 10,000, and seeds 1 to 2,500 with `--deaths` and with `--steward`. With `--growth` it passed all of those but 312.
There a lodger's payment was turned away at 11,407 s, since the host's handset had not heard of them. No money moved. The admission was the third amendment, signed at 192 s, and the host's relay had it at 2,115 s.

**Cause.** The host missed the broadcasts, and began to ask at 2,883 s. A handset fetches amendments in order, one at a time, and relays sent them as texts unless a relay had been replaced.
After the storm, texts waited an hour or more at the host's relay, and each amendment waited anew. The three arrived at 8,316, 9,450 and 12,201 s.
Much of that queue was amendments for other handsets. A request goes as a payment, so each handset asked again every few minutes, and of up to four relays in turn, whose copies all waited on the same way.

**Fix.** A lodger's admission, and each amendment before it, goes to that household's handset as a payment, since the lodger's payments wait for it (`urgency_for_handsets` in `steward/src/gossip.rs`).

| `--growth` seeds 201 to 400, one run each | before | after |
|---|--:|--:|
| From the signing until the host has it, in the 115 seeds where it comes by radio: mean | 1,097 s | 828 s |
| The longest | 12,009 s | 4,256 s |
| In seed 312 | 12,009 s | 2,700 s |

**Tests.** `a_lodger_can_pay_from_the_hosts_handset_after_a_storm` in `sim/tests/growth.rs` was expected to fail, and is otherwise unchanged. `a_lodgers_admission_and_all_before_it…` in `sim/tests/steward/fetching.rs` needs no luck. Both fail without the fix.
The swarm then passed seeds 1 to 200 plain and with `--steward`, 1 to 400 with `--growth`, and 1 to 100 with `--growth --cold`.

**Cost.** One handset for each lodger fetches what it lacks ahead of the texts. A member who poses as that handset can draw those answers too, within a device's usual allowance. No format changes.

**Tried and not kept.** Fetching from the relay that keeps the handset's spot did not mend the seed, since that relay's texts wait as long. Asking less often during a jam cut the amendments that were queued for handsets in seed 312 from 84 to 21 kB.
But over the 200 seeds the mean fetch was no quicker (346 s against 347), and the slowest took 16,121 s against 7,043.

## What is left
In a jam, any other handset still takes up to an hour or two over each amendment that it missed, unless a relay has been replaced. That breaks no promise in the seeds above.

`--growth` 20825 is a jam of the kind in [58](58-jams.md). With the fixes of [107](107-slow-queues-in-small-valleys.md) and [108](108-replays-and-the-time.md) it keeps every promise, and its last payment arrives two and a half hours after the storm, not five and a half.
The ward takes some 40 minutes to wake, since the steward's amendments must spread too. Then steps that are lost on the one channel fork its tours: a seat that hears no follower tries each other seat in turn, and none tells it that the tour has gone on.
Dropping a branch once one with more votes is heard of, and waiting longer for a follower while relays are queueing, were built. In seven variants the last payment came at 8,690 to 11,863 s, against 10,368 s, and the test allows 8,300.
They made no difference that eight runs of the ordeal's storms could show, and would change every market's tours, so they were not kept. Nothing is lost meanwhile, and a steward need do nothing.
`a_long_valley_on_one_channel_finishes_its_payments_within_two_hours_of_a_storm` in `sim/tests/growth.rs` is expected to fail.

## A payee who lacked a relay's replacement
After the fixes of bugs 118 and up, the swarm failed `--steward` 223: a certificate reached its payee 36 minutes late, and the payee, who has no credit, was rightly refused the next payment meanwhile.

**Cause.** The payee was three amendments behind and could not verify the certificate, which a replacement relay had signed. It fetched them within ten seconds, but had dropped the certificate.
The valley has one channel, where a payer who has been in a market's crowd in the last two days tries only once an hour ([69](69-one-channel.md)). A witness's reminder came first.

**Fix.** A handset keeps the last 16 certificates that would pay it and fail their check, and checks them again when it takes up a replacement (`ledger/src/wallet/strangers.rs`). The payer's pace is unchanged.

**Tests.** `a_payee_who_missed_a_replacement_takes_the_payment…` in `ledger/tests/stories/stewards_word.rs` fails without the fix.
Seed 223 is no evidence for it: a tester found that the seed had already stopped failing before the fix, and passes with the fix taken out. Some earlier change presumably shifted its timing, and which one is not known.
It stays in `sim/tests/steward.rs` as `a_payee_who_lacked_amendments_has_the_certificate…`.

**Cost.** Forged certificates can make a handset do 16 more checks at each replacement, or push a true one out, which then comes with the payer's next try as before. No format changes.

After later fixes that seed came in time, with nothing in them aimed at it. With its events a few milliseconds later the last payment came at 22,610 s, so the test now plays six such variants, and demands the same of each.

At `29139077`, and again at `f18d140f`, the swarm passed all 3,040 seeds that were played, in 14 modes: 1,000 plain, 400 each with `--deaths`, `--steward` and `--growth`, 100 in each of eight more, and 20 each with `--crowd` and `--days 12`.

## A new steward could not sign for hours
At `7f786195`, `--growth` 273 turned the heir's task away at 13,673 s, though the storm had ended at 1,100 s. No money moved wrongly. Sixteen relays share one channel there.
The middle ward's relays stayed busy until about 16,000 s, and their commonest messages were questions about editions and requests for amendments. The hand-over reached the heir's witnesses between 6,200 and 14,200 s, and they cannot answer the heir before it does.
With the events some milliseconds later, every relay had six amendments after 7,800 to 10,800 s, in eight runs. It was not mended: `a_long_valley_on_one_channel_has_six_amendments…` is expected to fail.

`--steward` 532 is another long valley on one channel. Two texts to a member whose key had moved came six and a half hours after they were written, and ten minutes after the swarm's deadline.
The reader's challenge was answered only at its second try, and the reader then waited two hours before it reported the gap, as it does on a narrow band. Played on, both were stored and acknowledged.
