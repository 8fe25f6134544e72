# The runs for 0.6.0

**The question.** How does the release do at full size, in valleys that nothing was tuned on, beside the earlier versions? That is 69 whole days with real signatures, each 15 to 40 minutes of a core, and the swarm in every mode.
One machine would need most of the release's day for it, so they were played side by side on eleven more, of eight cores each.

[results.md](../docs/results.md) has the figures. The days were played at `3c67b344`. Three small fixes followed, and the main job's six were played again at `b14c0d2c`, with the same figures.
0.4.0 and `3c67b344` took turns on one machine of 32 cores. 0.5.0 played beside `3c67b344` on others, where that gave the same figures again.

## Against the day before

`fd74a6b3` against the release, to the end, one run each. Waits are p50 / p90 / p99 in seconds.

| day | before | left | after | left |
|---|---|---|---|---|
| `market-day` 17 | 43 / 71 / 110 | | 44 / 73 / 106 | |
| 18 | 45 / 79 / 270 | | 44 / 83 / 539 | |
| 19 | 43 / 69 / 96 | | 44 / 70 / 104 | |
| `real-day` 17 | 52 / 526 / 2,254 | 733 texts, 3,999 checks | 52 / 346 / 1,429 | 596 texts, 186 checks |
| 18 | 52 / 113 / 756 | | 50 / 104 / 412 | |
| 19 | 48 / 86 / 237 | 221 checks | 49 / 90 / 226 | |
| `real-day-failure` 17 | 60 / 7,650 / never | 305 payments, 11,973 texts | 62 / 4,120 / 63,586 | 22 payments, 10,734 texts |
| 18 | 173 / 5,097 / 38,560 | 3 texts | 87 / 2,332 / 12,728 | |
| 19 | 53 / 130 / 430 | 24 texts | 57 / 206 / 1,466 | 9 texts |
| `market-day-storm` 17 | 2,095 / 64,490 / never | 539 payments, 5,328 texts | 1,827 / 57,238 / never | 448 payments, 4,936 texts |
| `market-hour` 17 | 4,680 / never / never | 2,173 payments | 6,482 / never / never | 2,207 payments |

The market is no faster, and its texts' p90 is 4 to 9% longer. The realistic and failing days mostly are faster. One run cannot tell a change from luck: valley 18's market gave 196 to 248 s with three other seeds.
In the earlier build's `real-day-failure` 17, one checked balance was not the true one at the end, among 305 pending payments. It was not traced, and no run of the release had one.

## The swarm

Every mode, with marks and without, from seed 1: 500 seeds each, and 50 of nine days. That is 13,100 storms. At `3c67b344` 15 failed, and at `b14c0d2c` 12.

| mode and seed | what it was | now |
|---|---|---|
| `--deaths --rivals --marks` 324, `--crowd` 251 | A text was wrongly given up after a second takeover | Mended, but for [16 restarts in one takeover](last-wrong-answers.md) |
| `--growth --marks` 263, and `--cold` 250 | A resumed radio believed a false date, and passed its duty cycle | Mended |
| `--steward --cold` 229, and `--marks` 289 | The check held an audit against later payments | The check is replaced |
| `--steward --cold --marks` 393, and at `b14c0d2c` `--growth --cold --marks` 229 | A curb reached no relay for two hours, so payments went through before it was in force | Open: bug 731 |
| `--steward --cold` 120 | An account waits for keepers | Open: bug 442 |
| `--splits` 153 | A restart turns a cheat's split into a deadlock | Open |
| `--splits --marks` 495 | A payee of a deadlocked payment can be neither covered nor refused | A limit |
| `--growth` 273, warm and cold, and `--cold --marks` 97 and 420 | A payment of a leaving member stays pending for hours | Open, not traced |
| `--calamities --marks` 462 | By its trace, the run ends seconds after the tills end their day | The check's timing. It was not changed |
