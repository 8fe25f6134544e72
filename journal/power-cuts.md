# Power cuts

SIGKILL keeps what was written and not synced, so it cannot show that a promise is on the disk. Here `harrow cluster`
ran on five virtual machines of two cores each, 1.3 ms apart, and the four that hold nodes lost power while payments
were being made. A cut kills every process and drops the disk's unsynced writes. It tears no 4 KiB block, as a cheap
card might. Times are scenario seconds, at `--speed 20`. Each figure is one run.

Each of the four holds one or two of the ward's seven witnesses, and a quarter of the handsets. Each cut lasted about 130 s.

| at about | 1,490 | 2,250 | 3,950 | 4,950 | 6,590 |
|---|---|---|---|---|---|
| witnesses cut | 2 | all 7 | 2 | 2 | all 7 |

The scenarios ran side by side: *calm* is `hamlet-storm --calm`, and *half rush* is `hamlet-rush --calm` with half its
payments and texts. Both were stopped at 14,400 s, two hours after trade. *Storm* is `hamlet-storm`, with its own faults
as well, to 28,800 s. `market-hour` came later, and is at the end.

## The first runs failed (`685bb2f`)

| | payees held | affordable and unpaid | p50 | `sim`'s p50 with no cuts | rows before their cause |
|---|---|---|---|---|---|
| calm | 79 | 46 | 8,911 | 13 | 18 |
| half rush | 117 | 128 | never | 18 | 9 |
| storm | 105 | 9 | 14,465 | 1,738 | 9 |

Every node came up from its disk, and no database was damaged. But `check_run.py` was clean on none, for two reasons.

**The ward did not get up again.** After all seven witnesses restarted together, they spent 99% of their airtime for hours
and certified next to nothing. The drivers were not to blame: `sim` did the same with the same outages (`d646d3f`).

| calm, in `sim` | no cuts | handsets only | one machine at a time only | relays only | all |
|---|---|---|---|---|---|
| p50 | 12 | 60 | 94 | 7,116 | 6,858 |

Waking witnesses stopped waiting for answers that were still queued, and tours that too few seats were awake to sign took
the airtime that they needed to wake. `331bc12` and `c7594d0` mend that. No money was lost meanwhile: each last audit summed to zero,
and came to exactly what payees held plus 1, 15 and 5 payments that were still pending.

**The clocks drifted.** 24 payments were "completed" up to 0.73 s before the payee held the certificate, and 12 texts arrived up
to 0.19 s before they were written, some before any cut. The machines had no NTP. After 16 minutes their clocks were from 23 ms
behind the air's to 23 ms ahead, which is 0.9 s at this speed, and in all 36 cases the effect was dated by a slow clock and the cause by a
fast one. Measuring the offset once at the start would not do, since it grew by up to 22 ms in 1,000 s. So each machine now compares
its clock with the air's all through a run, and says if they disagreed (`d646d3f`). A text takes about 0.2 s from one handset to
the next at best, and the limit is 50 ms for each machine. For the later runs the clocks were steered once a second, as NTP would.

A second round, at `d646d3f`, was given up unchecked after two cuts, to make way for the mended ward.

## The same cuts again (`c7594d0`)

The clocks stayed within 0.25 ms. Storm was not run again. As a control, calm also ran with the relays' `fdatasync` made to do nothing.

| | paid | p50 / p99 | `sim`'s, same outages | databases damaged | `check_run.py` |
|---|---|---|---|---|---|
| calm | 125 of 125 | 712 / 3,899 | 1,371 / 10,165 | 0 | **clean** |
| half rush | 245 of 245 affordable | 2,048 / 10,037 | 1,582 / 4,879 | 0 | **one promise broken**: 55 of 80 balances not shown |
| control | 93 of 125 | 1,043 / never | | every relay's, at every cut | broken: the audit lacks payments that payees hold |

In calm and half rush nothing promised was lost: every text arrived and was acknowledged, and the last audit is exactly what payees hold.
The control shows that the cuts do drop unsynced writes, and that the check notices.

Half rush still fails. A restarted handset lists no balance until its witnesses have borne it out, and 7,700 s after the last cut
55 members had none. The 25 that were listed were right. The ward was still busy with its backlog, whose last payment arrived at 13,721 s.

**Still open:** two cuts of two minutes to a whole ward cost payments up to an hour and a half in a calm hamlet, and three hours in a busy one.

## A thousand processes, cut in the rush (`7e33679`)

`market-hour` on five machines of two cores, at speed 4, for four hours. One machine lost power at 1,508 s, with a quarter of the witnesses and handsets. At 1,628 s all four
did, with every node. Each was back about 40 s later. The machines kept up, their clocks agreed, and no database was damaged.

**No payment that was promised was lost.** The last audit sums to zero, and is exactly the 2,989 payments that payees held, plus 2,151 of those that were signed and still pending.
Every payment that was shown as completed was held by its payee, and every text that was acknowledged had been stored.

**But the market did not get up again**, and `check_run.py` is not clean: 2,496 of 5,485 payments were unpaid at the end, and 1,382 of 4,000 texts had not come. It is not the drivers' doing:
with the same cuts `sim` leaves 2,203 unpaid, and still 2,230 an hour's changes later. Restarted radios have no airtime, shoppers go home meanwhile, and then each certificate must be shown to its payee
across the valley. With only the first cut, `sim` pays all, with a p99 of an hour.
