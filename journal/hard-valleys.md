# The hard valleys

**Problem.** `real-day` 11 had a p99 of 938 s, where other valleys had 130 to 160 s, and `real-day-forked` 11 jammed until the next day. Every piece that a relay sent was put down to its message.
Runs have stand-in signatures, and each figure is one run. Waits are p50 / p99 in seconds, to 10:30 unless it says otherwise. Luck moves these p99s by half.

## An early rush meets the proofs of takings

Valley 11's rush comes at 08:35. In that first hour, proofs were a third of the ledger's airtime, on the fourteen relays round the market. Batches slow down when relays run dry, and proofs did not.
A model that replays the day's payments came near the true count of proofs (76 vouchers and 78 certificates, for 93 and 82), and chose what to try.

| `real-day` 11 | waits | certificates and vouchers, relay seconds | stalls' payments unsigned for 2 minutes |
|---|--:|--:|--:|
| Before | 76 / 1,120 | 645 | 86 |
| A proof waits up to ten minutes, by the shortfall | 59 / 301 | 408 | 143 |
| And ten more while it needs several wards | 59 / 328 | 349 | 118 |
| And four in a rush, as vouchers did | 59 / 279 | 333 | 120 |
| By all of the depletion, for the shortfall | 57 / 362 | | |
| **The third row, by the square of the shortfall,** with the new contention window | 58 / 228 | 402 | 92 |
| Unlimited credit, a bound | 52 / 272 | 129 | 0 |

The 129 s are certificates that seats or payers had missed. About a hundred payments a day wait for funds whatever is done, so holding those longer costs the p99 nothing.
**It costs a valley that had no such trouble:** `market-day` 11, to 12:00, went from 50 / 174 to 49 / 189 with the third row, since 24 more stalls' payments took over 200 s. The square is meant to lessen that.
A certificate was also being shown beside a voucher that was on its way.

Not built: a voucher sent straight from ward to ward. On paper it saves nearly half of what one costs the market's relays, but the stall would not know that it had come.

## Tiny wards

The founding priced a ward of nine as it did one of 800. So a few outlying members could force a sixth stream of batches on a valley. Priced by how often it has a batch, such a ward takes only those few.
`real-day` 6 has five busy wards for six, and went from 57 / 257 to 52 / 147, to 12:00. Six of nine full-sized valleys are drawn as before.
Leaving tiny wards out of the interval's floor then gave 50 / 160 for 52 / 150, and was dropped.

## The neck of the forked valley

Three of its five busy wards are at or behind relays 25 to 30, where hardly anyone lives to echo. Those relays spent 32 to 35 s of their 36 from the first hour. Once they were dry, a full frame took six sendings to cross, many were dropped after
most of their hops, and the far wards were paid at half the rate that the neck can carry. Forked valleys 5 and 6 do not jam: 52 / 366 and 43 / 177, to 11:30.

| `real-day-forked` 11 | waits | unpaid at 10:30 | cost to `real-day` 11 |
|---|--:|--:|--:|
| With tiny wards and paced proofs | 264 / 4,037 | 2,842 | 58 / 228 |
| Intervals up to five times the floor, and a further frame counts as 0.8 | 225 / 4,078 | 3,319 | |
| Nearly the same, and a dry gap half as long again | 82 / 2,969 | 1,306 | 60 / 457 |
| That, with intervals that grow sooner | 92 / 1,703 | 600 | |
| **A dry gap that backs off with each loss** | 83 / 3,069 | 724 | 60 / 382 |
| The same, where a backoff also counts as a shortfall | 74 / 3,125 | 834 | The same run |
| No backoff, and wards drawn by hand (to 11:00) | 58 / 353 | | |

Keeping a batch five times as long at a dry relay, before the first row's changes, paid no more: 3,595 of the far wards' payments for 3,448. Unlimited credit still jammed.

**The backoff ends the collapse, and does not make room.** The wards drawn by hand do: no seat of a busy ward is in the neck, and the market's ward takes 1,079 members so that none need be. A batch can go round a dry relay, and a vote cannot.
No rule was found that draws them. Steeper prices on bottlenecks moved other wards' seats far from the market. A flow model, with the drawing repeated at its prices, rated that drawing no better than one that jams (433 and 430),
and rated `market-day` 11 far worse than either, since it knows nothing of echoes. Its code is in the commit "Keep the trials of wards drawn by a flow model, and the model of proofs".

## Payments that took hours

On `real-day` 6 ten shoppers' payments took over half an hour, and each payer had gone home. Such a payer waited up to three hours for neighbours unless the relays were idle, which on market day they never are.
Only 171 payers were untold after 20 minutes, so now they ask unless relays are strained. With that, and the changes above, none took half an hour. The questions cost about 20 s of airtime.
Two stalls' payments still took over an hour, and both were waiting for funds. About a hundred payers are still told after an hour, since their questions travel as texts. 97% are told within 240 s.
It is not cured: `real-day` 11 still had at least 16 payments over an hour, eleven of them keyed in during the market's last 20 minutes. Relays are as slow to notice the close as they were.

## All together

At `d0403117`, which also has the new contention window. The earlier figures are from whole days with real signatures.

| | before: p50 / p90 / p99 | after | unpaid |
|---|--:|--:|--:|
| `real-day` 11, to 15:00 | 58 / – / 938 | 54 / 101 / 282 | 15 |
| `real-day-spread` 11, to 15:00 | 66 / 178 / 780 | 53 / 106 / 283 | 1 |
| `real-day-forked` 11, to 20:00 | 486 / 80,640 / never | 82 / 780 / 4,098 | 0, for 1,813 at noon the next day |

## A false alarm

At `1c41df35` the checker put m104 below its limit in the forked valley. Played again, the audit has it at +231 with a limit of 500, and nobody below. By certificates that payees had received it was at −1,864.
The difference is exactly its 4,205 of undelivered takings, less 2,110 of its own undelivered payments. A till can spend what a check has proven, with no certificate. The checker now counts a signed payment that stays pending.
