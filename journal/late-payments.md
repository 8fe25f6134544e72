# A payment finishes without its payer

## The problem

On `real-day` shoppers go home. One who left before the outcome cost the relays a certificate from the ward, and often another across the valley, all at a
payment's urgency: 25 times the cost of a prompt payment. That slowed the market, so more left unpaid, and the day collapsed with no fault in it.

## The decision (`d949a2bd`)

- Neighbours from the same batch bring certificates and receipts home, which costs the relays nothing.
- An aggregator who leaves finishes its batch.
- Late payments wait for shared slots, whose spacing follows congestion. A backlog therefore gets cheaper for each payment.
- One retransmission timeout replaced the modes of delivery, and one bulletin replaced round-ups, lone answers and the narrow band's readings.

## Figures

The gain of this change alone was not recorded. With claims, first texts without a handshake and [pacing](pacing.md), one run each, with stand-in signatures:

| `real-day` | payments unpaid, `114c8aa7` | at `a90daf8a` | texts not delivered, `114c8aa7` | at `a90daf8a` |
|---|--:|--:|--:|--:|
| The reference valley | 523 | 0 | 9,923 | 2,843 |
| `--seed 3 --valley 7` | 4,757 | 1,704 | 23,630 | 16,086 |

That was not enough: the reference valley's p99 was still ten hours.
