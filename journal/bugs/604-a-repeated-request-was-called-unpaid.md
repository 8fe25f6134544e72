# 604. A blank till called a repeated request unpaid until its backfill had come
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
A paid request was repeated at once after a recovery, and `may_be_paid` was false for nine minutes.

## Cause
The till took every sale that was opened since its start for a new one.

## Fix
After a blank or restored start, a request by radio may be paid for as long as the till may lack that much from its customer's ward.

## Tests
`a_blank_till_cannot_tell_that_a_request…` failed before.

## A payment that came back only in a sum
Such a repeat was still called unpaid. A sum names no tag, so the till cannot know. It now says that the request may be paid, if such sums from the customer's ward cover the price and the customer had made any payment by then. So it does if it has archived a payment of that customer's.
That would doubt new requests too. So a sale takes `start`, as a payment does, and one with the handset's present `start` is known to be new. The pages and `harrow sell` send it.
`a_repeated_request_may_be_paid_though…` was expected to fail, and passes.

## Cost
On such a till, a program's new request with no `start` says `may_be_paid` until it is paid, or a backup brings the old takings.
