# Each ward is paced by its own queue

## The problem

All of a market's batches stood in one line, and one ward's trouble slowed every other. A trace of `market-day` split the median payment's 59 s into 42 s of
gathering, 6 s out, 4 s of votes, 6 s back and 1.5 s to be called. A batch cost about 3.5 s of relays' airtime, nearly whatever its size: the seal 0.8,
the way out 0.6, the votes 0.6, evidence of takings 0.5 to 0.8, and calls, lone acks and repair in the ward 0.3 each. The load is flat across the relays, so
better routes cannot help. Only fewer frames can.

## What was tried

| option | result |
|---|---|
| One vote for all of a ward's open batches | Priced, and not built. Outside the rush a ward has one batch open |
| Voting from the furthest seat to the nearest | Priced, and not built. The gain was small |
| A queue for each ward, under a window of four, and an interval that is what the round trip leaves of a deadline (`a90daf8a`) | Chosen. Alone it took `market-day`'s p50 from 62 to 51 s, and the 200th slowest payment from 205 to 137 s |

These are single runs with stand-in signatures. The trials of each parameter's value were not recorded.

## Small markets

The deadline was tuned on valleys of 4,000, and made markets of 120 to 900 members slower than before: their relays were half idle, and their batches
still waited 80 s. So the interval now shrinks to 40% while the witnesses' savings are untouched and the relays in earshot are idle. Payments' p50 / p99 in seconds,
on plans from [planning.md](planning.md#a-verdict), one run each:

| members, relays | `d44d5b49` | fixed deadline | by spare airtime |
|---|---|---|---|
| 120, 13 | 23 / 90 | 38 / 85 | 17 / 65 |
| 120, 17 | 6 / 22 | 11 / 129 | 6 / 153 |
| 399, 20 | 38 / 72 | 49 / 94 | 24 / 72 |
| 400, 29 | 45 / 109 | | 35 / 86 |
| 600, 11 | 37 / 71 | 49 / 91 | 22 / 48 |
| 600, 11, over a pass | 38 / 70 | | 24 / 48 |
| 600, 28 | 44 / 77 | | 31 / 73 |
| 900, 25 | 44 / 84 | | 45 / 86 |
| 900, 26 | 40 / 75 | 46 / 89 | 33 / 85 |

The second row's p99 is its second slowest of 169 payments, and was not traced.

In the three valleys of 4,000 that rule gained nothing at the median, and p99 was 448, 164 and 435 s, against 195, 144 and 295 s at `a90daf8a`. Measured links came in
between, so the blame is not certain, but haste spends what the rush needs. The share is therefore also at least a quarter for each of the market's wards, which leaves large
valleys as they were. The table is from before that floor.
