# 329. One empty small file kept a node off the air
**State:** fixed. Found by a model, testing files.

## How it showed
With an empty `token`, `phones.json`, `pins.json` or `later-charter.bin`, the node exited.

## Cause
Each was read with no way on from damage.

## Fix
`small_files.rs` sets such a file aside at the start, and says so. Lost PINs give way to random ones, since with none anyone could pay.

## Tests
In `crates/daemon/tests/nodes/repairs.rs`: `a_handset_starts_though_its_small_files_are_empty…`.

## Cost
A member who had no PIN also needs their words then. A handset whose key only the lost `later-charter.bin` listed still stops, and asks for today's charter.
