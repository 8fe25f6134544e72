# 105. A replacement's lease was renewed by cut-off witnesses, by late answers, and whatever the lost handset had paid
**State:** fixed.

## How it showed
A review attacked the lease that bounds [how long a replacement can be stale](33-stale-balances.md). In each of these the lost handset had traded, and the replacement called its old balance checked long after the bound.
1. It could reach only two witnesses, which were cut off from the rest.
2. It was out of reach for a day in which the lost handset paid someone. On its return it fetched statements, and was checked before it had heard of the payment.
3. Certificates did not reach it, but summaries did, and they counted the lost handset's payment.
4. A statement, or word of its own fence, came a day late.

## Cause
One witness's summary renewed the lease, which covered only takings and ran from when the answer came. The lost handset's payments were left to a question that has no answer when all is well, so its loss could not be noticed.

## Fix
A lease takes five witnesses, as a check after a start does, and runs from when they were asked (`wallet/lease.rs`). The open number has a lease of its own, which summaries or an order of the handset's own renew.
When that runs out, or three witnesses count an order that the handset does not know, it is unchecked until a fence is settled. Leases are looked at after every input, and not only when a question is due.

The fence is the one that a replacement already signs whenever it meets another's order. It pays nothing, and is signed only when no request is in line.

## Tests
In `crates/ledger/tests/stories/lost_handsets.rs`, one for each case, and each failed before: `two_witnesses_that_are_cut_off_with_a_replacement…`, `a_replacement_that_comes_back_into_reach…`,
`summaries_that_count_the_lost_handsets_payment…` and `an_answer_that_comes_late…`. The control is `a_replacement_keeps_its_lease_with_no_proof…`.

## Cost
A replacement asks for five summaries where it asked for one, every 5 to 50 hours and only while the relays are idle, and for seven after one has gone unanswered or has differed. One whose lease runs out signs a fence as well as fetching statements.
One whose own payment is stuck for longer than the lease is unchecked until that ends. None of this was measured. A handset that has only restarted sends nothing more.

## Review
A second reader found two holes, and both are mended.
- Two summaries in a row that differed called for proof, and with five asked at once two liars gave that nearly every time. The balance was then unchecked for some minutes in every few hours, for good
  (`swarm --liars`, seeds 200004 and 200091, and 122005 while one was asked at a time). It now takes three witnesses. When one begins to differ the next question goes to all seven, so a true difference is found as soon as before. The test is `and_while_any_two_lie`.
- Any statement that ended a question renewed the lease, and one can do that on the strength of an earlier statement, though its own bounds leave room for a payment to the lost handset.
  Such a statement no longer renews it (`a_statement_that_leaves_room…`).

In a jam of six leases, with two witnesses dead and the account frozen, a replacement signs one fence for each lease and is checked afterwards (`a_frozen_replacement…`).
A lapse's fence releases nothing new on the other handset. That releases a request only if it was at the head of the account, or meets a takeover, and in both cases the replacement already signed a fence.

A third reader checked both mends by reading, and found nothing. The bound rests on the five that agreed, and not on those that differ. A statement that does not renew a lease that has run out
is followed by a question with no earlier ceiling, which only a tight one can end.
