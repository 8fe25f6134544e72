# Texts that waited hours at half-idle relays

**Problem.** A tenth of the texts written while a market trades took over an hour and a half. Most waited at relays that kept 40% of the hour for a rush, and said nothing of their queues.
Payments paid for that rush too: batches were gathered for up to three times as long, until the market closed.

A rush can be no larger than the crowd. Relays in earshot of the square count its visitors, and the market *ebbs* once none has lately heard 85% of its largest count. That is at about 11:50.

## Who gets the savings

Runs were forked at 11:15 and played to 14:10, with stand-in signatures, once each. The figures are the p50 and p90 in seconds of the payments after 11:30, and how many more texts had been stored by the end than with no ebb.

| | `market-day` 6 | `real-day` 5 | `real-day` 7 |
|---|---|---|---|
| No ebb | 65 / 113 | 72 / 135 | 69 / 133 |
| Texts get half of the reserve, and have no limit of pace | 63 / 109, +428 | 72 / 130, +453 | 67 / 127, +321 |
| Intervals are not stretched | 59 / 94, −315 | 63 / 114, −441 | 59 / 103, −377 |
| Both | 59 / 97, +302 | 65 / 120, +106 | 61 / 111, −115 |
| **Both, with a limit of pace for half a rush** | 59 / 95, +513 | 64 / 115, +67 | 58 / 102, +108 |

The last is built. The whole days' p99 went from 161, 188 and 217 s to 156, 188 and 196 s. `real-day` 50, whose rush is late, went from 1,787 to 599 s, which is within its luck.

**What failed.** At first a relay that trade little used told payers of its bare reserve, which texts had drawn down. Payers took that for depletion, and the p50 of the last two hours rose by 10 to 20 s. A relay now scales what it tells by the reserve that it means to keep.
