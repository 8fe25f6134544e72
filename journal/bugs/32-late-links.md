# 32. A paid sale showed as unpaid for days, while its link waited for the relays to rest
**State:** fixed.

## How it showed
Over 600 handsets ended a market day with a sale link that their payee still lacked.

## Cause
A link that was missed at the market was said three times more, and then waited for the relays to have spent under an eighth of their airtime. Some never do.

## Fix
At the market it is said again in earshot every ten minutes or so. Elsewhere it goes by relays as a text, and waits for them only while they queue, for an hour and a half at most.

## Tests
`a_sale_whose_link_was_lost_is_paid_soon…` and `a_link_that_a_busy_till_missed_every_time…` in `crates/ledger/tests/stories/sale_links.rs`. The first case was run again, below.

## Cost
Texts wait longer on market day. This is one run of each, with no other change, and payments' p99 varies this much from run to run.

| `market-day` | unsettled nodes | payments' p50, p99, slowest | texts' p50, p90 | the same while trading, p50 |
|---|---|---|---|---|
| seed 901, before | 651 | 65 s, 1,570 s, 14,339 s | 31 s, 11,871 s | 1,449 s |
| after | 0 | 60 s, 463 s, 22,056 s | 40 s, 14,803 s | 1,696 s |
| seed 902, before | 681 | 60 s, 171 s, 762 s | 30 s, 9,550 s | 1,411 s |
| after | 0 | 61 s, 225 s, 12,471 s | 47 s, 14,845 s | 1,805 s |

## Review
A second reader ran the tests again, and played no market day.
