# 333. Recovery words did not pair a phone after a move to a new key
**State:** fixed. Found by a model, testing the clients.

## How it showed
Once a housemate had given the handset today's charter, the member's words got 403.

## Cause
Only the newest key's seed was compared with those in the folder.

## Fix
Any key that the member has had will do.

## Tests
In `crates/daemon/tests/nodes/charters.rs`: `words_pair_a_phone_though_the_charter_has_a_move…`.

## Cost
None.
