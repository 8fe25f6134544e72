# 33. A stale balance was shown as checked
**State:** fixed. A balance can still be behind, but it [says as of when it is true](../till-answers.md), and the member can have it checked.
## How it showed
1. An old backup, with a new payment pending that could not reach the ward.
2. An old backup that asked one liar and two witnesses that lagged.
3. An old backup whose clock was set forward just after its start.
4. A replacement handset, after the lost one had been found and had paid.
5. Once, on a handset whose key had been moved.
6. A replacement handset, for as long as a jam lasted, after the lost one had been paid.
## Cause
1. A summary said that the open number was used, and the handset took that for its own order.
2. Three summaries include only one signer of each certificate, who may be the liar.
3. The step made the handset seem to have been running for years, so cached totals served it.
4. Nothing told it. Witnesses cannot tell the two handsets apart, and a handset checked only once after each start.
5. That handset had a payment pending, as in 1. Nor did it heed the move.
6. The questions of fix 4 were skipped without limit while the relays were busy, and a question that got no answer counted for as much as one that agreed.
## Fix
1. Such a summary leaves the balance unchecked until a marked order is settled.
2. It takes four summaries, and five since [bug 20](20-abandoned-payments.md). Two dead relays in each of two wards can leave only three that cover both, so the handset then asks for that ward's statement.
3. Bug 46's fix restarts a node on any step of its clock. Nothing was changed here.
4. A handset that started blank or restored, or has met another's marked order, asks its witnesses in turn whether its open number is settled, for as long as its disk lasts. If it is, it proves its takings again too (`purse/lookout.rs`).
   It also asks for summaries with about every eighth question, and for one with every question for three days after it has met the other's order. Three witnesses that differ from the till prompt a statement.
5. A handset that knows that its key has been moved never says *checked*. It also takes no payment, so a payer who missed the move goes on to find the new handset.
6. [Five summaries](105-false-leases.md) that agree are a lease. When a ward's total has not been borne out for sixteen gaps between questions, for whatever reason, the balance is unchecked until that ward's statement comes.
## Tests
- `stories/restarting_handsets.rs`: `…in_a_summary_for_its_own_new_payment`, `one_liar_and_two_witnesses_that_were_cut_off…`, `an_old_backup_is_not_served_old_totals_after_its_clock_has_been_set`, and the control `a_balance_is_checked_with_two_witnesses_dead_in_each_ward`.
  Two tests that counted three summaries now count four, and a third was renamed.
- `stories/lost_handsets.rs`: `a_replacement_learns_what_the_lost_handset_has_since_paid_and_been_paid`, `…learns_of_a_taking_that_went_to_the_lost_handset`, `…that_has_been_restarted_proves_its_takings_again…` and `…that_has_met_the_lost_handsets_order…`.
  For 6, `…though_word_of_a_jam_never_ends`, `a_replacement_that_cannot_ask_its_witnesses…`, and the control `a_replacement_whose_summaries_agree…`.
- `stories/stewards_word.rs`: `a_handset_whose_key_has_been_moved_no_longer_vouches_for_the_balance`, and the test after it.
- The first cases of 1, 4 and 5 were run again on real processes, and every checked balance was true.
## Cost
A fourth summary after each start, and one short question every half hour to seven hours from each replacement handset. A check needs four of the ward's witnesses, not three.

| `market-day --seed 902 --rough`, one run each | payments p50, p99 | slowest | texts p50 | relays' airtime |
|---|---|---|---|---|
| without fixes 1 and 2 | 65.9 s, 350 s | 15,429 s | 77 s | 42,259 s |
| with them | 69.4 s, 628 s | 25,603 s | 89 s | 43,231 s |

Every promise was kept in both. A replacement's summaries cost about ten messages for each ward, every 5 to 50 hours, and only while the relays are idle.
One whose lease runs out asks each ward for a statement, and goes on to do so even in a jam. That was not measured.
## What is left
A second handset with the same key is found out only at the next question. Until then the other's balance is behind and shows as checked. The lease bounds that at about nine hours in a small ward, and three and a half days in a ward of 1,000.
No rule can do better than a bound. A replacement hears exactly the same, which is nothing, whether the lost handset lies in a river or has just been paid out of its earshot. The first must show *checked*, or no replacement ever could.
Nor can the taking be steered to the newer handset: a payer knows a payee only by their key, and both hold it. And a lost handset that was never switched off, and signs nothing, has no sign that it was replaced, and asks nothing.
Moving the account to a new key tells the two apart, so the steward should do that for any lost handset.
`a_replacements_balance_is_dated_before_the_lost_handset_was_paid…` holds the balance to its date.
## Review
A second reader found that anyone who overheard a question could answer it, and so renew the lease or pass an old backup as current. That is [bug 90](90-forged-summaries.md), and is mended.
The tests of the moved key and of the quicker questions were each seen to fail without their fix.

A third reader checked the argument for what is left. The bound itself did not hold, which is [bug 105](105-false-leases.md). The argument does, with two remarks.
- The replacement could say that it cannot tell, but only by saying so for ever, since nothing shows that a lost handset is dead. Every member who had once replaced a handset would then never have a checked balance.
- It assumes that the lost handset may pay and be paid without asking leave. A replacement could wait out the other's lease if every handset needed one from its witnesses in order to trade.
  They would have to tell two handsets with one key apart, which is what a move to a new key does already, and every handset in the valley would have to keep asking.
