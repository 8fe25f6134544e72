# Relays watch each other

A dead relay showed as well on the desk for 22 hours, since the desk asks each relay about once a day. Its neighbours knew in 45 minutes.

Asking every relay hourly would send 70 questions and answers across the valley, all through the few relays beside the desk. So relays instead watch their
neighbours by the beacons that those send anyway, and raise an alarm only when something changes (`86a86c09`). `crates/sim/tests/steward/health.rs` holds the
time to notice.
