# 336. A handset that missed a handover takes the retired key's package
**State:** open. Found by a model, reading the daemon.

## How it showed
A handset that has heard no relay takes a file from the steward of its old charter.

## Cause
It judges by the charter that it has, as in [bug 54](54-admitted-weaknesses.md).

## Fix
None. Having a relay confirm the charter first was weighed, and not built. Frames change between releases, so a handset whose relays were upgraded before it hears none, and could then never be upgraded from a phone.
It sees exactly what a handset sees that was out of reach at the handover.

## Tests
In `crates/daemon/tests/nodes/releases.rs`: `a_handset_that_missed_a_handover…` is expected to fail.

## Cost
None.
