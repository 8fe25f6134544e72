# 412. Once a round trip took over 12 hours, repeats kept the jam going (J3, K18)
**State:** fixed. The relays' part was undone for a while, since a test of the steward's failed with it. That was [654](654-second-copies-from-the-desk.md). **Found by** a model tracing jammed days in the simulator.

## How it showed
At c831c287, `market-day-storm` with seed 70 had about 18,000 pieces in its queues at each of hours 48, 60, 66 and 71, with no load after hour 24. At hour 96, 1,246 payments had not been made.
In hours 60 to 66, 90% of the airtime of links was on links that had arrived. Backfills' questions and answers took about a fifth of all the relays' airtime.

## Cause
- A payer asks again every 12 hours. A queue merges a repeat only while it still holds the first, and each one that arrives draws an answer.
- A query that no payment waits for is deferred for 12 hours. After that it was repeated every 20 to 30 minutes. Its tries differ, so no queue merged them.
- Relays remembered only the post's arrivals, so a late twin of the ledger's was carried again.

## Fix
- A relay drops another sending of what it has passed on, for three times the longest wait in its own queue (`mesh/src/relay/repeats.rs`). That rests on nobody's word, and ends with the queue.
- In a jam, each unanswered try of such a query is deferred like the first (`payments/src/query.rs`).
- Relays remember both ports' arrivals.

## Tests
`a_backlogged_relay_carries_a_repeated_question_only_once_its_queue_has_gone`, `a_backfill_that_has_given_up_waiting_for_a_jam…` and `the_twin_of_a_certificate_that_has_arrived…` all failed first.
No whole day was played with just one of the three, so their separate gains are not known.

## Cost
A relay keeps up to 8,192 more names, about 200 kB. If the first sending was truly lost further on, a dropped repeat costs its sender one more timeout.
A backfill whose question is lost in a jam that goes on waits up to 12 hours.
