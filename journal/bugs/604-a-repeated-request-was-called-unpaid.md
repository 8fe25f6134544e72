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

## Cost
In those minutes a new request by radio says *Cannot tell if it is paid* too.

## What is left
A repeat is called unpaid if its payment is so old that it came back only in a sum. To doubt it, a replacement would have to doubt every request for good.
`a_repeated_request_may_be_paid_though…` is expected to fail.
