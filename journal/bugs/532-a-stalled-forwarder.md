# 532. A stalled packet forwarder was handed frame after frame
**State:** fixed. A lead from a model that read the driver, shown on a mock forwarder.

The frames waited in its socket. Each was counted when it timed out, so a forwarder that resumed an hour later could send them all on top of that hour's budget.

**Fix.** A forwarder that has left a frame unanswered gets no other until it calls again.

**Test.** `a_forwarder_that_has_stalled…` in `crates/radio/tests/semtech.rs`, which failed before.

**Cost.** After a lost `TX_ACK` the next frame waits for the next keep-alive, which is a second. The one frame that the forwarder had when it stalled can still leave late: the protocol cannot take it back.
