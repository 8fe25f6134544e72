# 314. The relay and its battery's guard read the gauge differently
**State:** fixed. Found by a model, reading the code against outside sources.
## How it showed
With `3` and a Windows line end, the relay showed 3% and the guard let it run. By reading, the relay could also report the charge of an empty socket or a mouse.
## Cause
The guard demanded bare digits, and the relay did not look at `present` or `scope`.
## Fix
Both take the same forms of number, and the same supplies in the same order.
## Tests
`tests/services`, and `an_empty_socket_and_a_mouse_are_not_the_relays_battery` in `crates/daemon/src/battery.rs`.
## Cost
None.
