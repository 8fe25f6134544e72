# 590. A payment of nothing whose votes nobody put together does not reach its payee
**State:** open. Found by a model, testing the witnesses on real processes.

## How it showed
Four witnesses voted, later the other three, and the payer's handset died. Nine hours on, the payee had no certificate. With a sum of 0.01 it came in about 20 minutes.

## Cause
By reading: a ward finishes abandoned votes when a till asks for a listing, which it does only if a total differs. A payment of nothing is in no total, and is named to its payee only once it is settled.

## Fix
None was tried, for lack of time. The one to try is to have a witness name its open votes for nothing too, and the till then ask for a listing.

## Tests
`scattered_votes_for_a_payment_of_nothing…` is expected to fail.
