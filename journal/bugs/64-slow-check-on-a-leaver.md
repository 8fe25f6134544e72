# 64. The check on a member who was leaving waited half an hour after the ward had come to rest
**State:** fixed

## How it showed
In `harrow swarm --growth`, seed 39, a payment to the leaver was held up for three hours. They then stood at zero, and had still not left when the swarm looked.

## Cause
The desk's polls had backed off to their longest gap, although the ward's answers were changing.

## Fix
A new or changed answer brings the gap back to about four minutes (`steward/src/desk/departures.rs`).

## Tests
`the_promises_hold_while_the_exchange_changes_its_shape_in_a_storm` in `sim/tests/growth.rs` failed on that seed before the fix, and passes with it.

## Cost
More questions while a ward's answers change. Not measured.

## Review
A second reader read the change for polling without end, and found none: a lying witness that keeps changing its answer can hold the gap at four minutes, but six others that agree end the poll. No new case was played.
