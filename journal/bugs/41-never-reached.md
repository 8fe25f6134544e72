# 41. A handset that could send was never reached
**State:** fixed.

## How it showed
On a visit, with its keeper dead, or after a move, a handset got no texts, and paid payments stayed pending for a day. A way round four dead relays was never found.
The swarm met it in `--deaths` 295, 728 and 20037, and `--steward` 192 and 20416.

## Cause
- A relay that kept missing a handset let another try only for a text, only while the keeper was up, and never if it was the keeper. Turning the piece towards home or the market then wiped that out.
- An old piece that was still being tried told each hearer again where its sender had been, and so undid word of a move. Two words could also bear one date.
- A piece had room to name three dead relays, and went round them for the rest of its life.
- A long parcel's own tries made a relay too busy to stand aside, at every sending alike.
- A piece that was turned back was dropped by a relay that still waited for the ack of its own copy. That copy was turned back too, and dropped as a duplicate.

## Fix
- Any relay stands aside after four misses, for payments too, before the piece is turned. The keeper, and any relay after the third, does so one time in three, since such misses mostly mean that the handset is off (`relay/find.rs`).
- A piece says where its sender is only the first time that it is heard, and words are at least 20 s apart.
- A piece names as many dead relays as its frame has room for. A full one names the relay that they have made a dead end. One that is heard again is taken off the list when there is no other way (`route/choice.rs`).
- A relay halves a piece that has no room for the next name. Part `i` of `n` becomes parts `2i` and `2i + 1` of `2n`, so the label is as it was, and pieces of different sendings fit together (`hop/pieces.rs`).
- A relay that was too busy to stand aside thinks again after its last try.
- A piece that comes back takes the place of the copy (`relay/hear.rs`).

## Tests
`crates/mesh/tests/mesh/finding.rs`. The last three fixes have `every_relay_tries_a_piece_that_fills_its_frame`, `and_every_piece_of_the_longest_parcel` and `a_piece_that_is_turned_back_before_it_was_acked_is_not_lost`.
In `crates/sim/tests/swarm.rs`: `a_payer_who_hears_only_the_keeper_of_its_spot_gets_its_receipts`, and the five seeds in `the_storms_in_which_a_handset_could_send_and_was_never_reached_settle`.

## Cost
A piece for a handset that is off may be tried by four relays or more, and not one, except while a market is on. A label can hold a longer list, which old nodes cannot read, and 35 relays at most.
Old nodes cannot put halves together with uncut pieces.
With the halves, 49's proofs and 40's arbiters, `market-day --seed 901` kept every promise: payments' p50 and p90 were 62 and 105 s, and texts' 29 and 11,800 s (one run). See 40 for the market days.

## Review
A second reader read the first three fixes for a piece that circles, and for a forged list that no frame can hold, and found neither: such a piece is put off until it is stale. No new attack was run.
A relay that is spending over half of its budget, or that hears a market, passes on no payment and passes a text only towards the keeper. So a handset that only another relay reaches waits until the rush is over.
Another attacked the halves. Those of a piece for a ward went to the nearest seat even if the piece was to go round it as dead, and never arrived. That is mended (`the_halves_of_a_piece_for_a_ward_go_to_a_seat_that_is_not_to_be_gone_round`). No other story fails if the cutting alone is taken out, so that one also looks for halves on the air.
By reading, forged or overlapping pieces cannot grow memory, since a parcel holds 255 parts and 1,400 bytes at most, and a node 48 parcels. They can spoil a sending, as a forged ack can.
