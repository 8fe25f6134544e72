# 81. Inquiries were made needlessly, and made again while their ballot only waited for its tour
**State:** fixed.

## How it showed
`tests/ordeal` left 81 and 92 payments at six hours with seeds 2 and 3 ([58](58-jams.md)). In four replays of such storms in the simulator, openings, inquiries and reports took 13 to 23% of the five busiest relays' airtime.

## Cause
- A guest read before it wrote, and so did the member's own handset after each of the guest's orders. That takes an inquiry and a ballot that shares no batch. When both had payments waiting, each opening voided the other's ballot.
- A replacement that restarted before its first order was settled read first for every request in its queue. In one `hamlet-rush` that took all of its own airtime for two hours.
- A ballot has one order, so a dry ward sent it round last. Its device took the silence for a loss, and [repeated the inquiry](17-retries-use-up-an-account.md) every few minutes. Inquiries do not wait their turn as tours do, so they took the airtime that the ballots were waiting for.

## Fix
- Since [bug 2](02-two-faulty-witnesses.md), a marked order splits no votes, so reading first is not needed for that. Only the first order of a takeover still does it, because a lost handset knows one by its later round. Any other device tries the first round, and unlocks if the ward objects.
- An unanswered ballot is sent again as it is, three times, before the inquiry is repeated. In a dry ward's queue it counts as eight orders.

Never reading first saved about 7% more airtime in the same replays. It was not kept, since a mark from an earlier release can then pass for a takeover.

## Tests
`a_guest_and_the_members_own_handset_take_turns_without_an_inquiry`, `a_replacement_that_restarts_with_a_queue_reads_first_only_once` and `a_ballot_that_is_kept_waiting_is_mostly_sent_again_without_an_inquiry` in `crates/ledger/tests/stories/jams.rs`.
`such_a_ward_sends_a_ballot_round_before_an_older_batch_of_four` in `restarting_relays.rs` shows the ballot's place in the queue.
`a_guest_finishes_what_a_lost_handset_began_and_then_pays` demanded that the guest sign nothing in the lost handset's round. It now demands that what the guest signs there gets no vote.

## Cost
A guest or a nudged handset that does meet a lock spends one tour in vain before it unlocks. A ballot whose reports have gone out of date, as when a relay is replaced, waits three more tries. No format changes.

## Review
A second reader checked that every device which no longer reads first signs a marked order there, or is the one that settled the number before. So it splits no votes.
A ballot that is sent again is the same signed order in the same round, and a release, a curb or an objection drops it. Nothing was found.

## Review
A second reader read these fixes for waits that never end, and found none: a ballot is dropped after three tries or at the first objection. A restored backup always reads first, since `has_taken_over` needs an order handed over since the start.
The guest's story is as strict about what is promised: the lost handset's payment is finished, the guest's follows, and no vote goes to a second order in one round.
`start_splitting` in the simulator is not dead: it still stops a cheat's blank or restored handset from reading first.
