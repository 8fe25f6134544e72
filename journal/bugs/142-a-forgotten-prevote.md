# 142. A witness on an old disk forgot a prevote that the steward had overtaken
**State:** fixed.

## How it showed
A tester who was attacking the mends of [bug 27](27-a-thief-locks-an-account.md) found it, with a story. Five witnesses prevoted for a marked order, and the payer kept the clearance.
The account was then frozen or moved, and three of the five were put back to old disks, an hour apart, each with all six peers in reach.
A rival then got five votes in round 0. In round 2 the clearance set those votes aside, and the first order was certified too.
It takes altered firmware and three old disks, which is outside the fault envelope. But no witness lied, and the peers knew all that was needed.

Reading the same code for the fix found a second case. A witness on an old disk forgot one member's vote if *another* payer of that batch had been moved.

## Cause
A waking witness prevoted only on papers of the present key, and judged curbs and funds as for a new order. Votes had a way round that, on three peers' word, and prevotes had none.

A batch has one signature for all its payers, so one move makes the whole paper hearsay. But peers listed in full only the moved payer's own order.

## Fix
A waking witness takes up every prevote that a peer holds on a paper that was ever genuine, unless more peers back a rival. It asks for no three peers' word, since a prevote that is only held counts for nothing:
it is in no report, and the key, the curbs and the funds are checked again before it is signed.

Peers list in full every voted order of a batch in which any payer has been moved.

## Tests
The three that begin `witnesses_that_are_put_back_in_turn_keep_to…`, in `crates/ledger/tests/stories/forgotten_votes.rs`. Each fails without the fix, and has a planted bug.

## Cost
No format changed. A restarted witness may hold a prevote that it never gave, for an order that the batch's voters had turned down or that an old key signed. Another order at that number may then need a later round.
An answer to a waking witness is 15 bytes longer for each open vote that shares a batch with a moved account.

## What is left
An old disk still wakes without a prevote if none of the peers that it asks holds one, or if more of them back a rival. It then counts as one of the two faults.
