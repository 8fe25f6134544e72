# 533. Two handsets that pulled a notice in turn never got their own copies, and a member could take them all
**State:** fixed. Found by a model that read the code (K46), and shown on a relay's state machine.

**Cause.** A relay remembered one last pull for everybody. Copies went to whoever asked first after the bucket had earned a token, and relays shared that bucket.

**Fix.** It remembers each handset's last pull. Copies wait in a fair queue, as amendments do ([136](136-behind-an-added-relay.md)), and relays have a queue and a bucket of their own.

**Tests.** `two_handsets_that_pull_in_turn…` and `and_though_a_poser_keeps_pulling` in `crates/sim/tests/steward/fetching.rs`, which failed before.

**Cost.** Up to four copies an hour, where it was two. One may go to a handset that has heard a broadcast meanwhile. A poser who speaks in a handset's own name can still replace what it asked for.
