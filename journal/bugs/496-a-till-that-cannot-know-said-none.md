# 496. A till that could not know said that there was nothing
**State:** fixed. **Found by** two models, as leads from their tests.

## How it showed
A guest's till showed 0.00 with no warning. A refund that was repeated on a till which had just been recovered got 404, "no payment came here", though it had been made.

## Cause
A guest holds no takings, and is never marked as stale. The refund looked only at the takings that had come back so far.

## Fix
A guest's day may always be short. While a till's day may be short, a refund of a taking that it lacks gets 409, and says that the handset cannot tell.

## Tests
`a_guests_till_says_that_it_may_be_short`, and “a refund that is repeated before…” in `restoring.test.js`. Both were seen to fail.

## Cost
A mistyped number gets that answer too, meanwhile.
