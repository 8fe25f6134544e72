# A duty budget with no disk

**Problem.** A radio may send for 36 s of any hour, across restarts. A node cannot tell that its disk was put back, so no record
of what it sent can be trusted.

| option | after a restart | even pace | |
|---|---|---|---|
| A record on disk | Wrong after a restore | 100% | Breaks the law |
| Silence for an hour after every start | An hour | 100% | A power cut would cost an hour |
| A bucket of `B`, refilled at `(budget − B)` an hour | Seconds | 60% with our `B` | Gives the burst away every hour |
| Every trailing span `x` under `B + (budget − B)·x/hour` | Seconds | Over 98% | Built (edc0cca) |

The first three were only reasoned about. `tests/mesh/duty.rs` holds the last against a plain count, through restarts and a clock that
jumps by 4 s, and every story of the mesh fails if the medium refuses a frame.

**The price** is that `B` cuts both ways. We took 40%, 14.4 s, so that a rush has something to draw on, and 55% was no better for payments
([overload.md](overload.md)). A restarted radio then earns only 6 ms a second for an hour: 7 s for an ack, a minute for a full frame. A relay's
reserves once applied to handsets too, and a new guest could not afford to ask where it was for over two minutes (mended in a330478).

**A reserve is never spent.** Keeping half the burst for payments held every busy relay to 28 s an hour. Keeping it only where payments
are heard (c5da70f) gave texts 33 s elsewhere.

**A floor must be reachable.** Texts have 15% of the budget whatever the payments do. For a while a reserve for wards' answers stood
between the two, and texts stopped dead at a dry relay. 5f7c652 mended that, and a story now holds it.
