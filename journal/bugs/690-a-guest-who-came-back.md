# 690. A guest that was back at a place that it had left got no answers for five hours (K19)
**State:** fixed. **Found by** `harrow swarm --tills`, seed 17, [before `a8db1f3d`](../fresh-checks.md). It stopped failing when frames changed, and nobody traced it.

## How it showed
A guest's payment reached the till and stayed pending, since no receipt came back. The seed's own tree was never committed. It fails again on `1caef3b4` with the changes from `a8db1f3d` to `5b1a9d2b`,
with stand-in signatures, and is the only one of seeds 1 to 400 that does.

## Cause
The guest never moved, but at about 5,200 s it took itself to be at the market for four minutes. A piece from then lay in a queue until 5,637 s, when the market's relays overheard it, and noted that the guest had left its village.
A relay disbelieves a piece that goes as a text from a place that its sender has left, since it may be an old one, and waits for word of the return. **A guest sends no word of its moves.** A wallet's later tries all go as texts.
So each receipt was rightly addressed, and its first relay turned it to the market. That lasts until the relay forgets the place, after five hours. A guest who truly walks there and back meets the same.

The code of 0.4.0 and after had the same rule.

## Fix
Only a household's handset counts as having left a place (`Whereabouts::has_left`). A guest's own pieces outweigh what was known of it ten minutes before.
In the old tree, believing the guest's pieces from 7,200 s on completed the payment at 7,811 s.

## Tests
`a_guest_is_answered_at_a_place_that_it_had_left` in `crates/mesh/tests/mesh/finding.rs` failed on 20 of its 40 seeds.

## Cost
A guest's piece that has waited for over ten minutes can point relays to its last place, until its next try. That was not measured. No frame changed.
