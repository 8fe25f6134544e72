# 33. A stale balance was shown as checked
**State:** partly fixed. While two handsets hold one key, each is behind until it next asks.
## How it showed
1. An old backup, with a new payment pending that could not reach the ward.
2. An old backup that asked one liar and two witnesses that lagged.
3. An old backup whose clock was set forward just after its start.
4. A replacement handset, after the lost one had been found and had paid.
5. Once, on a handset whose key had been moved.
## Cause
1. A summary said that the open number was used, and the handset took that for its own order.
2. Three summaries include only one signer of each certificate, who may be the liar.
3. The step made the handset seem to have been running for years, so cached totals served it.
4. Nothing told it. Witnesses cannot tell the two handsets apart, and a handset checked only once after each start.
5. That handset had a payment pending, as in 1. Nor did it heed the move.
## Fix
1. Such a summary leaves the balance unchecked until a marked order is settled.
2. It takes four summaries. Two dead relays in each of two wards can leave only three that cover both, so the handset then asks for that ward's statement.
3. Bug 46's fix restarts a node on any step of its clock. Nothing was changed here.
4. A handset that started blank or restored, or has met another's marked order, asks its witnesses in turn whether its open number is settled, for as long as its disk lasts. If it is, it proves its takings again too (`purse/lookout.rs`).
5. A handset that knows that its key has been moved never says *checked*.
## Tests
- `stories/restarting_handsets.rs`: `…in_a_summary_for_its_own_new_payment`, `one_liar_and_two_witnesses_that_were_cut_off…`, and the control `a_balance_is_checked_with_two_witnesses_dead_in_each_ward`.
  Two tests that counted three summaries now count four, and a third was renamed.
- `stories/lost_handsets.rs`: `a_replacement_learns_what_the_lost_handset_has_since_paid_and_been_paid`.
- `stories/stewards_word.rs`: `a_handset_whose_key_has_been_moved_no_longer_vouches_for_the_balance`.
- The first cases of 1, 4 and 5 were run again on real processes, and every checked balance was true.
## Cost
A fourth summary after each start, and one short question every half hour to four hours from each replacement handset. A check needs four of the ward's witnesses, not three.

| `market-day --seed 902 --rough`, one run each | payments p50, p99 | slowest | texts p50 | relays' airtime |
|---|---|---|---|---|
| without fixes 1 and 2 | 65.9 s, 350 s | 15,429 s | 77 s | 42,259 s |
| with them | 69.4 s, 628 s | 25,603 s | 89 s | 43,231 s |

Every promise was kept in both.
## What is left
A second handset with the same key is found out only at the next question. Until then the other's balance is behind and shows as checked: for hours after a payment, and for up to about two days after a taking in a large ward.
No message can prevent that, since either handset may be out of reach. The steward should move the account of any lost handset to a new key.
`a_replacements_balance_is_not_called_checked_just_after_the_lost_handset_was_paid` is expected to fail.
## Review
A second reader found two holes in 4, and both are mended (`purse/lookout.rs`, `purse/rivals.rs`).
- Takings that went to the other handset were never noticed unless it also signed something. Every eighth question now asks for a summary as well, and two in a row that differ from the till prompt a statement.
  That is about two messages for each ward, every 4 to 30 hours, from each handset that has replaced another, and only while the relays are idle. `a_replacement_learns_of_a_taking_that_went_to_the_lost_handset` shows it.
- A replacement that had since been restarted took the other's order for its own forgotten past, and did not prove its takings again: `a_replacement_that_has_been_restarted_proves_its_takings_again…`.

Case 3 now has its test, `an_old_backup_is_not_served_old_totals_after_its_clock_has_been_set`, with the restart that bug 46's tests demand of the daemon.
The three tests that count summaries are as strict as they were: only the count changed.
