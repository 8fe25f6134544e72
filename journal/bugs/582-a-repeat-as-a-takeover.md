# 582. A lost handset paid what it had pending, after a replacement had repeated one of its requests
**State:** fixed. Found by a model, testing repeated requests on real processes.

## How it showed
Two payments were pending on the lost handset. The client repeated the first on a blank one, which became ready. The lost one came back and paid the second unasked.

## Cause
The repeat's order was the only takeover, and the lost handset took it for its own.

## Fix
The order of a request that may be a repeat does not end a takeover, so a fence follows it. No other disk can know a fence's mark.

## Tests
`a_replacement_whose_only_payment_is_a_repeat…` failed before.

## Cost
One fence, after a recovery whose first payments have no `start`.
