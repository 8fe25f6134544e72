# 80. Each refused or released payment took a tour of its own, so a dry ward drained slowly
**State:** fixed.

## How it showed
`tests/ordeal` left 81 and 92 payments at six hours with seeds 2 and 3 ([58](58-jams.md)). In replays of such storms in the simulator, batches that held nothing but voids took a quarter to four tenths of the bytes of all tours.

## Cause
Only payments could be chained. A void ended the chain before it, went alone, and held back the chain behind it. It is always marked, so since [bug 2](02-two-faulty-witnesses.md) its tour made two laps.
A member with a queue of payments, some of them beyond their means, needed a tour for nearly every one.

## Fix
Voids are chained like payments of nothing. The rule against it was there for the deed that heeds a lower limit, which still goes alone. A chained refusal allows for the payments before it,
and lapses with them if one of those is released. A chain still hangs only on a request that was keyed in since the start, so the [argument](../two-phases.md#why-an-honest-key-cannot-be-stuck) for the two phases is unchanged.

## Tests
`refusals_and_releases_share_the_tour_of_the_payments_around_them` and `a_refusal_in_a_chain_lapses_with_the_payment_that_it_allowed_for` in `crates/ledger/tests/stories/jams.rs`. [58](58-jams.md) has the runs of the ordeal.

## Cost
No format changes, and the verifier always allowed such chains. A witness of an earlier release objects to the chained part, which then goes in a later batch.
A payment can be refused up to three numbers sooner, and so before a taking that would have come in time for it.

## Review
A second reader found a wrong refusal that the fix had brought. A chained refusal allowed for a payment to oneself as if that money were gone, though it comes back as takings.
It no longer does (`a_payment_is_not_refused_for_what_the_member_is_paying_to_themselves`).
On paper, a chain still has one author at each number whatever old backups and guests do, and a chained void counts only with the orders before it.
`harrow swarm --liars` passed seeds 7001 to 7140. With `--deaths --rivals`, 49 of seeds 7001 to 7050 passed. In 7013 no money was wrong, and one handset was not settled at the end:
it seems to have been waiting to send a sale link again, after its acknowledgement was lost.
