# 311. A relay stayed sick after its forwarder had been put right
**State:** fixed. Found by a model, testing relays.
## How it showed
Two hours and 30 good frames after four `TX_FREQ` refusals, `harrow status` still said SICK.
## Cause
Nothing cleared the mismatch.
## Fix
It is kept by channel, until that channel takes a frame or the forwarder calls from a new port, as after a restart.
## Tests
`a_refusal_is_reported_until_its_channel_takes_a_frame_or_the_forwarder_is_restarted` in `crates/radio/tests/semtech.rs`.
## Cost
None.
## Other options
Clearing it at any good frame would hide one bad channel among good ones.
