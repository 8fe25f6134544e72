# What the fixes of bugs 800 to 944 cost a market

0.6.0 (`616856e3`) against `7c96599c`, alternately, on 32 cores with nothing else running. The reference generator's valleys, real signatures, and
`harrow sim --stop 51000`, which is ten minutes after the close. Each cell has seeds 101, 102 and 103, in seconds of virtual time. An unpaid payment counts as last.

| day | p50, 0.6.0 | p50, after | p99, 0.6.0 | p99, after | relays' airtime, 0.6.0 | after |
|---|---|---|---|---|---|---|
| `market-day` 17 | 44, 44, 44 | 44, 44, 44 | 95, 107, 111 | 99, 99, 101 | 10,473, 10,487, 10,480 | 10,720, 10,682, 10,666 |
| `market-day` 18 | 44, 44, 44 | 43, 44, 45 | 196, 248, 219 | 171, 351, 230 | 10,280, 10,185, 10,197 | 10,383, 10,447, 10,450 |
| `market-day` 19 | 44, 44, 44 | 44, 44, 44 | 110, 115, 105 | 104, 101, 102 | 10,453, 10,238, 10,508 | 10,649, 10,655, 10,522 |
| `real-day` 17 | 49, 49, 50 | 50, 50, 50 | 429, 311, 339 | 582, 517, 392 | 12,420, 12,376, 12,455 | 12,569, 12,562, 12,468 |
| `real-day` 18 | 52, 52, 52 | **73**, 52, 52 | 502, 751, 531 | **4,535**, 666, 497 | 10,975, 11,056, 10,946 | 11,475, 11,183, 11,355 |
| `real-day` 19 | 49, 48, 50 | 50, 49, 48 | 191, 182, 310 | 194, 187, 150 | 13,281, 13,244, 13,337 | 13,562, 13,565, 13,416 |

- The relays send more in all 18 pairs, by about 2%. Which fix costs that was not measured. By reading, the likeliest are the question that a handset asks before its first text (824) and the longer totals (802).
- **One realistic day of nine jammed,** with 45 payments unpaid at the stop, where 0.6.0 left nine at most. It is not traced, and three seeds cannot tell luck from cause. `real-day` 17 is slower at p99 in all three.
- The simulator's checks found no breach of safety. No day was played to its end, and none had a wipe, at which a ward now pauses for two minutes (801).
