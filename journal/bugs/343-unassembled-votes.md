# 343. A payment whose votes nobody put together did not reach a running payee
**State:** partly fixed. Found by a model, testing payments on real processes.

## How it showed
Four witnesses voted, and later the other three. The payer's handset died. After eight hours the payee had nothing, until she pressed *Check now*.

## Cause
Only a payee's check has the ward send a batch round again, and nothing gave her cause for one.

## Fix
Witnesses already ask the payee about a long-open payment. A till that lacks it now begins a routine check.

Tried first: each voter sends the batch round with its second nudge. That also paid payments with one or two votes, which a check rules out and a payer may want to release. Four more stories failed than with the fix that was kept.

**Left open:** a batch has one summed signature, which no longer verifies once any of its payers has moved to a new key. The others' payments then wait for their payers. No fix was tried.

## Tests
`votes_that_nobody_put_together_reach_a_payee_who_asks_nothing`. `and_though_another_payer_in_their_batch…` is expected to fail.

## Cost
One routine check in six hours for the payee of a payment that stays open. With three or four votes it is now finished unasked.
