# Hard days: which designs hold at full size

## The question for more machines

A whole hard day takes about half an hour of one core when 32 share a cache, and luck moves its p99 twofold. So the runs on 32 cores stopped at 11:00 or noon,
with one luck, and such a run has made a harmful change look good before. They leave two questions, each for one batch of runs on more machines:

1. How does the main job run at full size, to the end and over three lucks, with each finished design by itself?
2. Where do the limits of the merged system lie: which full-sized days drain, with real signatures, in valleys that nothing was tuned on?

## Each design by itself

Stand-in signatures, whole days, three lucks. The p99 in seconds, on the days that the design was made for, and where it cost.

| design | day | before | after | merged? |
|---|---|---|---|---|
| [One witness answers for three](testimony.md) | `market-day-storm` 17 | 17,440, 29,692, 28,646 | 2,964, 3,734, 3,246 | Yes |
| [Gathering in the middle](reaching-the-payee.md) | the wide market, 2 | 1,980, 1,892, 2,879 | 481, 493, 338 | Yes |
| [A stall asks each ward](reaching-the-payee.md), first form | early stalls, 4 | 15,812, 15,638, 17,191 | 1,225, 1,029, 1,121 | Not so: it jammed valley 2. Its question became an aside |
| [Standbys](handing-over.md) | forked and spread, 3 | 8,871, 5,756, 9,075 | 3,151, 2,036, 2,913 | Yes |
| | `real-day` 18 | 353, 363, 311 | **374, 440, 656** | |
| | `real-day` 21 | 157, 195, 201 | **338, 245, 292** | |
| [Stalls as custodians](those-who-stay.md) | forked and spread, 3 | 8,871, 5,756, 9,075 | 11,111, 11,360, 8,780 | No |
| [Cheaper upkeep](money-before-upkeep.md) | `market-day-storm` 17 | 17,440, 29,692, 28,646 | 12,597, 11,915, 16,403 | Yes |
| [Hop acks and slow spots](hop-acks.md) | `real-day-failure` 17, texts left | 3,282, 2,576, 8,449 | 1,832, 1, 1,305 | Yes |
| [A cold market waits](draining.md) | `market-hour` 17, unpaid after 4 hours | 1,247, 1,186, 1,478 | 0, 12, 0 | Yes |
| [Pacing by the payee](draining.md) | `dues` 1 | 33,805, 34,571, 36,855 | 22,995, 22,602, 20,869 | Yes, and mended after valleys 21 and 23 |

**Standbys are a trade.** They cut a forked valley's hours to a third, and lengthen a mild day's p99 by 20 s to 6 minutes, in six pairs of six. Which part of them costs that is not known.
Valley 21 was played only after they were merged. On `real-day-failure` no design moved the p99 by more than luck does.

## The merged system

Real signatures, valleys 21, 22 and 23, one run of each build. Between the two later builds came a repair to hop acks, the mends for `dues`, and bounds on standbys and sweeps, so the second is mostly another luck.
*Not ended* means that the run was stopped before its end. *Pending* counts requests whose payer had no outcome.

| day | build | payments' p50 / p99 / last | relays' ms a payment | texts' p90 | left at the end |
|---|---|---|---|---|---|
| `market-day` | 0.6.0 | 46 / 118 / 6,238; 42 / 117 / 9,268; 48 / 138 / 7,046 | 414; 404; 367 | 4,169; 4,965; 4,996 | none; none; none |
|  | `a221888c` | 47 / 126 / 6,314; 43 / 110 / 9,290; 48 / 178 / 7,000 | 401; 377; 373 | 4,308; 4,848; 4,902 | none; none; none |
|  | `a3bb3da7` | 48 / 130 / 6,232; 43 / 141 / 9,259; 49 / 262 / 7,016 | 394; 386; 363 | 3,899; 4,907; 4,928 | none; none; none |
| `real-day` | 0.6.0 | 45 / 134 / 17,384; 45 / 134 / 6,313; 54 / 362 / 11,788 | 395; 383; 347 | 10,164; 10,286; 13,451 | none; none; none |
|  | `a221888c` | 49 / 214 / 12,573; 45 / 176 / 8,833; 56 / 239 / 12,068 | 374; 345; 331 | 9,418; 9,291; 12,961 | none; none; none |
|  | `a3bb3da7` | 46 / 161 / 10,454; 46 / 132 / 6,152; 54 / 258 / 12,205 | 369; 360; 340 | 8,621; 9,512; 12,147 | none; none; none |
| `real-day-forked` | 0.6.0 | 51 / 457 / 20,369; 38 / 99 / 4,874; 55 / 294 / 23,408 | 329; 313; 369 | 11,007; 8,654; 9,753 | none; none; none |
|  | `a221888c` | 54 / 886 / 10,777; 38 / 98 / 10,971; 56 / 226 / 12,203 | 304; 296; 341 | 10,302; 7,621; 8,236 | none; none; none |
|  | `a3bb3da7` | 54 / 1,555 / 12,722; 39 / 104 / 5,108; 62 / 442 / 15,869 | 305; 291; 347 | 11,267; 7,833; 8,659 | none; none; none |
| `real-day-spread` | 0.6.0 | 55 / 333 / 12,862; 54 / 834 / 18,844; 54 / 211 / 20,339 | 383; 394; 431 | 9,998; 9,081; 12,332 | none; none; 273 texts |
|  | `a221888c` | 55 / 185 / 7,505; 52 / 213 / 10,891; 55 / 179 / 17,716 | 370; 356; 405 | 8,819; 7,889; 11,726 | none; none; 273 texts |
|  | `a3bb3da7` | 55 / 226 / 9,980; 51 / 211 / 13,134; not ended | 369; 359; not ended | 9,099; 7,768; not ended | none; none; not ended |
| `real-day-wide` | 0.6.0 | 82 / 1,662 / 57,100; 54 / 2,032 / 39,432; 63 / 1,905 / 36,353 | 434; 418; 430 | 16,869; 13,446; 15,321 | none; none; none |
|  | `a221888c` | 74 / 1,389 / 27,138; 48 / 261 / 28,003; 56 / 734 / 19,607 | 348; 343; 358 | 12,654; 11,225; 10,737 | none; none; none |
|  | `a3bb3da7` | 66 / 1,156 / 29,572; 47 / 236 / 29,287; not ended | 367; 338; not ended | 12,646; 10,885; not ended | none; none; not ended |
| `real-day-early-stalls` | 0.6.0 | 62 / 19,386 / 36,159; 58 / 18,730 / 37,271; 61 / 16,368 / 35,705 | 558; 560; 574 | 16,005; 14,489; 18,636 | none; none; 799 texts |
|  | `a221888c` | 70 / 7,532 / 29,552; 61 / 6,589 / 37,883; 65 / 1,122 / 26,089 | 569; 586; 598 | 14,723; 14,778; 19,519 | none; none; 306 texts |
|  | `a3bb3da7` | 67 / 13,733 / 39,587; 61 / 2,637 / 27,822; 65 / 1,083 / 31,139 | 607; 577; 601 | 16,244; 14,296; 19,572 | none; none; 285 texts |
| `real-day-two-days` | 0.6.0 | 50 / 145 / 15,081; 46 / 119 / 8,190; 54 / 207 / 26,440 | 415; 443; 497 | 7,295; 5,252; 9,049 | none; none; 9 pending, 2,696 texts |
|  | `a221888c` | 50 / 137 / 14,217; 45 / 118 / 13,438; 54 / 204 / 13,793 | 376; 403; 441 | 9,979; 8,175; 8,749 | none; none; none |
|  | `a3bb3da7` | not ended; not ended; not ended | not ended; not ended; not ended | not ended; not ended; not ended | not ended; not ended; not ended |
| `real-day-failure` | 0.6.0 | 51 / 816 / 20,718; 53 / 1,748 / 25,971; 66 / 2,275 / 25,777 | 402; 399; 373 | 10,589; 13,278; 15,157 | none; none; none |
|  | `a221888c` | 56 / 1,162 / 12,145; 53 / 1,587 / 18,223; 69 / 2,065 / 21,298 | 372; 355; 346 | 9,536; 11,430; 13,948 | none; none; none |
|  | `a3bb3da7` | 52 / 873 / 10,457; 54 / 1,451 / 23,224; not ended | 368; 361; not ended | 10,213; 12,528; not ended | none; none; not ended |
| `market-day-storm` | 0.6.0 | 1,350 / 64,446 / never; 693 / 68,918 / 83,444; 308 / 44,299 / never | 1,374; 1,078; 954 | 29,387; 19,770; 28,077 | 1 unpaid, 3,405 texts; 8 pending, 1,531 texts; 1 unpaid, 33 texts |
|  | `a221888c` | 681 / 32,366 / 61,348; 419 / 45,340 / 72,843; 245 / 31,867 / 60,498 | 1,048; 1,028; 933 | 31,797; 30,762; 36,607 | 8 texts; 381 texts; 5 texts |
|  | `a3bb3da7` | 1,265 / 68,007 / never; 611 / 39,649 / 66,399; 233 / 45,300 / never | 1,389; 993; 1,042 | 42,814; 30,627; 40,189 | 23 unpaid, 1,203 pending, 5,528 texts; 250 texts; 1 unpaid, 1,028 texts |
| `market-day-one-channel` | 0.6.0 | 175 / 2,485 / 30,706; 393 / 19,140 / 34,830; 671 / 31,574 / 47,617 | 400; 422; 583 | 25,842; 30,015; 43,430 | none; none; none |
|  | `a221888c` | 174 / 2,089 / 23,397; 565 / 26,134 / 47,087; 744 / 42,178 / 67,371 | 387; 650; 955 | 26,008; 43,066; 66,542 | none; none; 4,680 texts |
|  | `a3bb3da7` | 172 / 2,327 / 24,203; 456 / 26,632 / 49,372; 794 / 43,339 / 66,705 | 374; 639; 989 | 25,510; 44,699; 65,264 | none; none; 2,817 texts |
| `market-hour` | 0.6.0 | 1,950 / 9,718 / 12,886; 5,326 / 28,499 / 30,822; 2,513 / 22,491 / 24,399 | 502; 1,860; 1,148 | 4,819; 5,980; 5,242 | none; none; none |
|  | `a221888c` | 1,520 / 3,627 / 6,240; 1,603 / 3,815 / 10,358; 1,751 / 3,856 / 11,808 | 390; 360; 405 | 4,429; 4,479; 4,430 | none; none; none |
|  | `a3bb3da7` | 1,754 / 3,761 / 11,836; 1,562 / 3,632 / 7,004; 1,981 / 13,338 / 16,738 | 413; 323; 648 | 4,497; 4,396; 4,820 | none; none; none |
| `dues` | 0.6.0 | 29,337 / never / never; 18,874 / 42,616 / never; 16,141 / 39,264 / never | 3,575; 3,033; 2,490 | 7,620; 8,677; 7,497 | 641 unpaid, 3,055 pending; 12 unpaid, 2,658 pending, 21 texts; 10 unpaid, 2,238 pending, 2 texts |
|  | `a221888c` | 22,411 / never / never; 11,268 / 27,587 / 39,674; 14,851 / never / never | 3,760; 2,934; 2,342 | 2,373; 4,299; 4,012 | 1,306 unpaid, 1,947 pending; 19 texts; 341 unpaid, 1,117 pending, 2 texts |
|  | `a3bb3da7` | 24,018 / 43,712 / never; 13,521 / 25,937 / 41,684; 14,163 / 43,553 / never | 2,150; 2,525; 1,862 | 2,269; 3,181; 3,887 | 6 unpaid, 368 pending, 2 texts; 190 pending; 2 unpaid, 327 pending |

## The plain days, alternately

0.6.0 against `a3bb3da7`, with real signatures and seeds 101, 102 and 103, in two more valleys. The runs stop at 11:30, so the tails are floors.

| p50 / p99 | 0.6.0 | after |
|---|---|---|
| `market-day` 24 | 47 / 114, 47 / 112, 47 / 130 | 49 / 115, 47 / 112, 46 / 102 |
| `market-day` 25 | 45 / 108, 44 / 101, 44 / 106 | 44 / 108, 43 / 113, 44 / 116 |
| `real-day` 24 | 55 / 171, 54 / 259, 54 / 249 | 55 / 168, 52 / 178, 53 / 183 |
| `real-day` 25 | 55 / 1,024, 52 / 437, 50 / 233 | 52 / 260, 56 / 523, 54 / 411 |

Neither build is shown to be the faster. The simulator takes 12% longer to play them.

## What it shows

- **The gains on new valleys are much smaller than on those that were traced.** They are clear for the wide market, stalls that leave early and `market-hour`. The storm's p99 halved in one luck and not in the next.
- **`market-day` is no faster, and in valleys 21 to 23 its p99 is longer in five pairs of six.** In valley 23 the code from before these changes gave 200 to 473 s, and no design by itself was clearly worse. So the cause may be older ([cost-of-nothing-lost.md](cost-of-nothing-lost.md)), or luck.
- **The forked valleys gained nothing,** though standbys were chosen for such a day. Their p99 is longer in four pairs of six.
- **One channel is worse than 0.6.0 in valleys 22 and 23, in both lucks.** Before these changes their p99 was 20,000 to 47,000 s, and no design by itself left that range by much. It is not traced.
- One run of the storm in valley 21 ended in its jam, with four balances that the checker called false. Each equals the audit's: the checker counts only payments that have reached their payees.
- [where-the-time-goes.md](where-the-time-goes.md#a-failing-day) has what stands in the way.
