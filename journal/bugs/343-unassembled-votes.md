# 343. A payment whose votes nobody put together did not reach a running payee
**State:** fixed. Found by a model, testing payments on real processes.

## How it showed
Four witnesses voted, and later the other three. The payer's handset died. After eight hours the payee had nothing, until she pressed *Check now*.

## Cause
Only a payee's check has the ward send a batch round again, and nothing gave her cause for one.

## Fix
Witnesses already ask the payee about a long-open payment. A till that lacks it now begins a routine check.

Tried first: each voter sends the batch round with its second nudge. That also paid payments with one or two votes, which a check rules out and a payer may want to release. Four more stories failed than with the fix that was kept.

**Left open at first:** a batch has one summed signature, which no longer verifies once any of its payers has moved to a new key. The others' payments then wait for their payers. No fix was tried.

## Tests
`votes_that_nobody_put_together_reach_a_payee_who_asks_nothing`. `and_though_another_payer_in_their_batch…` was expected to fail.

## Cost
One routine check in six hours for the payee of a payment that stays open. With three or four votes it is now finished unasked.

## Later
Witnesses now also pass a first-round batch by the keys that stood before a move, and turn down each order and claim of a key since retired (`Submission::verify_in_part`). An aggregator is still told `Spoiled`.
That test passes, and `a_retired_key_gains_nothing_by_sharing_a_batch` guards the other side. A false batch costs a further check for each change of key among its payers and seats.
