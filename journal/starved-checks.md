# Balances that were unchecked at the end of a run

**Problem.** `real-day` in valley 15 ended with 144 balances unchecked, and rehearsals of 1,000 processes with 26. In both, every member looks at their balance once trade is over.
Each question, deferral and draft was logged, with stand-in signatures. Each figure below is one run.

## Causes

1. **Word of a jam stopped the whole valley.** In valley 15 the members looked at midnight. Some relay had a backlog of texts until 07:00, and no handset asked before that, though a check seldom leaves its ward.
2. **The checks began such word themselves.** In the rehearsal's hour, 2,500 questions made a backlog for some minutes. Its word lives for 48 minutes, and all that time seats among idle relays sat on queues of up to 150.
3. **That scenario leaves them 63 minutes.** The last refusals wait for the market's word to die and for fresh totals, so trade is over only two hours after the close.

## Trials

| day | version | minutes from the look until checked: p50 / p90 / last | relay s, whole run |
|---|---|---|--:|
| `market-hour-warm-outage` 1 and 2, played on to hour 12 | Before | 27 / 114 / 143; 35 / 129 / 163 | 4,877; 5,631 |
| | **Seats go on with what they have queued** | 26 / 63 / 132; 35 / 75 / 124 | 4,673; 5,451 |
| Valley 15 with 24,000 texts from home in three hours | With that | 190 / 300 / 507 | 11,381 |
| | **And checks wait for texts only where those are queued** | 74 / 187 / 381 | 10,421 |
| Valley 15 with a tenth of its payments and no texts | Before | 78 / 146 / 227 | 11,136 |
| | A handset that finds the relays busy looks again in two minutes | 82 / 145 / 223 | 12,517 |

The texts' p90 and p99 in the second day were 657 and 6,200 s without the second change, and 667 and 5,781 s with it.

The first guess was that handsets sleep too long between looks, up to 10 s for each member of the ward. The last row shows that this only adds questions. One prompt try for three cut the questions by a third, and checked no more balances in the first hour.
Neither was kept.

## What is left

**The rehearsal's hour still does not end clean.** At its own end seed 1 has 141 of 1,240 unchecked, for 504. A check costs the relays about half a second, so a whole valley's take hours wherever a few relays carry a large ward.
A question also grows stale in a seat's queue if its handset has only just started, and must then be asked again.
