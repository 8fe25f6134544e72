# Running totals and checks

**Problem.** A ward did not know what its members had been paid. So a restarted handset needed summaries, dated statements, leases and reminders, and every review found new bugs among them.
Wards now sign running totals for each other, and a member's own ward answers a check: [balances.md](../docs/balances.md).

**The first version passed every story, and jammed the market.** The table has payments overdue by 15 minutes at 09:00. Each figure is one run, and each row adds to the one before.

| version | `real-day` | `market-day-restarted` |
|---|--:|--:|
| Summaries (`a90daf8a`) | 9, 42, 7 | 12 |
| First version | 1,472 | 1,041 |
| An answer with old totals no longer raises the demand; refreshes rationed by the exchange's size | 333 | 877 |
| Checks as errands, one in 120 s for each seat; no refresh in a market | 180 | 115 |
| No voucher ahead of need | 43, 124 | 23 |
| One check in 300 s | 350 | 10 |
| On measured links (`fc22c4e4`): summaries | 7, 196, 7 | |
| There, one check in 300 s | 9, 6, 3 | 8 |
| There, one a minute, or one in 16 minutes among busy relays (**chosen**) | 2, 9, 41 | 0 |

- The first version made about 280 refreshes by 09:15, where six would have done. A handset that was answered from old totals asked for totals newer than that answer, so the refresh under way could never serve it.
  A refresh's answers also queued as texts, and were asked for again.
- The last two rows differ by less than the noise. The chosen one checks faster among idle relays.
- Fetching a voucher ahead of need was meant to save certificates in a rush. With it, `market-day` had a p99 of 721 s, and without it 283 s. Its code is in `73c0801d`.

| whole days, one run each | summaries: p50, p99 | relay seconds | totals: p50, p99 | relay seconds |
|---|--:|--:|--:|--:|
| `market-day` | 53, 197 s | 29,991 | 55, 283 s | 28,863 |
| `market-day`, valley 2 (summaries at `a90daf8a`) | 55, 144 s | 31,836 | 54, 135 s | 30,587 |
| `market-day-restarted` | | | 56, 264 s | 33,507 |
| `real-day` | 79, 1,279 s | 49,507 | 79, 1,601 s | 49,174 |
| `ordinary-day` (summaries at `a90daf8a`) | 6, 30 s | 23,490 | 6, 58 s | 22,983 |

At `f365fbd3`, which also has later changes to the mesh, the same figures were 55 and 271 s on `market-day`, 57 and 596 s in its valley 3 (57 and 295 s at `a90daf8a`), 66 and 742 s on `real-day`, and 6 and 28 s on `ordinary-day`.
`market-day-restarted` had 61 and 634 s, so its p99 was within a fifth of the plain day's in one pair of runs and not in the other.

**A wrong answer that the swarm found** (`--growth`, seed 20). A blank till knew only the sum of its takings, 300. A new payment of 500 outgrew that floor, and 500 was shown as checked. A balance now needs an exact sum, or every payment up to some moment.

**Not met.** A routine check waits for idle relays. Of 24 restarts on `ordinary-day`, 13 were checked within twelve minutes, eight in 1.5 to 12 hours, and three not by midnight. The simulated days open no sales, so the cost of tags at a restarted stall is not measured.
