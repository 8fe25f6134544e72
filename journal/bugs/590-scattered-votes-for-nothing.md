# 590. A payment of nothing whose votes nobody put together does not reach its payee
**State:** fixed. Found by a model, testing the witnesses on real processes.

## How it showed
Four witnesses voted, later the other three, and the payer's handset died. Nine hours on, the payee had no certificate. With a sum of 0.01 it came in about 20 minutes.

## Cause
By reading: a ward finishes abandoned votes when a till asks for a listing, which it does only if a total differs. A payment of nothing is in no total, and is named to its payee only once it is settled.

## Fix
From its second nudge on, outside a jam, a witness that has voted for a payment of nothing sends its batch round again itself, with the payee as clerk (`witness/nudges.rs`). That is what a listing would have made it do, and needs no new message.

## Cost
A payment of nothing that cannot be finished costs up to a tour for each voter's nudge, which is one in six hours in the end. One with a single vote is finished too, with the rest of its batch, where a sum would have been ruled out.

## Tests
`scattered_votes_for_a_payment_of_nothing…` failed first. It was not played again on real processes.
