# 56. The ledger's parcels starved the texts, and a text that had only waited its turn was dropped
**State:** fixed.

## How it showed
In hours 18 to 22 of `market-day-storm`, texts had under 1% of the ten relays with the longest queues. Over 7,000 were dropped in the run.

## Cause
At a text's urgency the ledger's parcels always went first, and so took the texts' floor too. And every piece was given up after 12 hours, whether it
had no way or had never reached the head of the queue (`mesh/src/hop/custody.rs`).

## Fix
At a text's urgency the two ports take turns, by a deficit counter of bytes, so each has half while both wait. One queue in order of arrival was not
chosen, since a witness's question would then wait behind hours of texts. A text for a handset that is due and has not been tried is kept.

## Tests
`crates/mesh/tests/mesh/backlogs.rs`: `a_text_is_not_passed_for_ever…`, `certificates_and_texts_each_get_about_half…` and
`a_text_that_has_only_waited_its_turn…`. Before the fix, 1 text arrived in three hours beside 300 certificates, and 684 of 1,800 were lost.
[58](58-jams.md) has the storm played again.

## Cost
Certificates and receipts that travel as texts drain at half the speed while texts wait too.

## Review
A second reader read this account, but did not attack the fix or run its tests.
