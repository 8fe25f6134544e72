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

## What it costs

`crates/sim/examples/dead_relay` played the reference valley, with relays switched off at scattered hours. For these runs only, pings, alarms and their answers had a `Purpose` of their own,
since the example's figure for upkeep includes much else. Their hop acks are not counted. Each row is one run.

| run | deaths | minutes until red | health, of relays' airtime |
|---|--:|---|--:|
| `ordinary-day`, 20 hours, 0.3.0 | 8 | 37 to 41 | 189 of 24,567 s, 0.8% |
| `real-day`, 13 hours, 0.3.0 | 6 | 39 to 41 | 1,175 of 17,182 s, **6.8%** |
| The same, and an unacknowledged alarm is withdrawn once | 6 | 39 to 41 | 402 of 16,745 s, 2.4% |
| **The same, and a relay's own fault is repeated only every 40 minutes** | 6 | 39 to 41 | 260 of 16,120 s, 1.6% |

On `real-day` the steward's handset is off until 06:11. The relay that died before that was red 6 to 10 minutes later. The last two rows also have other changes to the transport.

The first guess was false alarms in the rush. A count of alarms by kind showed that every witness said after its start that it was not voting, and then repeated its all-clear to an absent desk all night.
If a desk has heard an alarm, and its acknowledgement and the withdrawal are both lost, it now shows the fault until the relay's next report.
On the ordinary day one live relay was red for 37 minutes.
