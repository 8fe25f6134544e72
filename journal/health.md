# Relays watch each other

A dead relay showed as well on the desk for 22 hours, since the desk asks each relay about once a day. Its neighbours knew in 45 minutes.

Asking every relay hourly would send 70 questions and answers across the valley, all through the few relays beside the desk. So relays instead watch their
neighbours by the beacons that those send anyway, and raise an alarm only when something changes (`86a86c09`). `crates/sim/tests/steward/health.rs` holds the
time to notice.

## Which witnesses are down, for a member

A slow payment's page could only send its member to the steward. Word of outages dies a few hops out, and a watchdog takes 40 minutes, so the handset asks the seven itself, at the press of a button.

| option | what happened |
|---|---|
| Ask each for its edition, which needs no new message | It named a live relay as down, in the first run. That answer travels as a text, and probably waited behind the stalled payment's retries |
| Keep the findings for fifteen minutes, and show them on any payment | Dropped: "all seven answered" would stand beside a payment that was made after three had died |
| **A ping and a pong as urgent as a payment,** shown only on payments that are older than the call | Chosen. It named just the three dead relays in three runs of three |

It is never made unasked, or while relays have queues, since a thousand waiting shoppers would each send seven pings across the valley.
