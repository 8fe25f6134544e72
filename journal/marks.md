# A mark outside the card

## Problem
No node could tell its own disk from an old image, so every start was taken for the worst. With two relays dead, a ward that lost power waited for keepers. With none dead it took 16 to 24 minutes, since each radio
earned its airtime from nothing. Each handset claimed and was checked after each start: on `real-day`, upkeep was 23% of the relays' airtime by 10:16, and with its acks and its certificates over 40%.

## Design
A resumed start is a pause. Everything that is safe across a pause is then safe, once what a run kept in memory is on the disk. So the rule is one small file, `ledger/src/continuity.rs`, and each part only saves a row.

| weighed | why not, or why |
|---|---|
| A count of starts, or of commits | It misses an image from the last run, and two histories can reach one count |
| The last two draws on the disk | The first design. Two cuts in a row, each between the commit and the mark, make a current disk look old. The disk keeps the new mark and *the one that was in the memory* |
| "If it matches, the seat is current" | Wrong, and it was the plan. An old image starts with a blank memory, gets a mark, is restarted, and matches. So a start that is not resumed empties the run tables, and a witness resumes awake only if it was awake |
| The node draws the mark, as an output of its own | The daemon joins a turn's saves in one commit, so the draws between were never written. The driver stamps its commits |
| The whole airtime log, 180 entries | One number, the headroom, bounds every trailing span. It loses what falls out of the window in the next hour: a radio that was dry gets 21.6 s in it, and not 36 |
| Crediting the outage by the clock | A clock that is set forward would break the law. It takes the less of the clock's and the relays' word. That was not enough at first: the most senior relay's juniors followed its clock, and so bore it out. Only a senior's word now counts |
| The less of the clock's and the date's word, however far apart | A clock that has been set is no witness. In `swarm --seeds 263 --growth --marks` a handset with a lost clock took a date 896 s old from a recording. Its clock was put right, it earned 5.4 s for an outage of 32 s, and the medium refused 47 frames. The two must now agree |
| The first senior's word on the date | In `swarm --seeds 250 --growth --cold --marks` a relay's clock was put forward by just as much as a senior lied, and it earned a whole burst before it had weighed the four other answers. It now waits for them, and needs a majority of at least two: with one, a liar that alone heard the question still did it. So a relay with one neighbour earns nothing for an outage |
| Finding the clock's RAM by itself | A part that is missed at one boot would keep a stale mark, which an image could match. It is a setting, and a node that cannot write it stops |
| A resumed handset that asks nothing at all | Landed, and wrong. A lost handset that was found and put on charge acked its replacement's texts until somebody looked at it. It now asks one witness after every start but its first |
| Keeping a balance *checked* across a resumed start | A lost handset that is switched on would show its old balance as checked. It is checked when it is looked at |

## The first start
A mark gains `real-day` nothing by itself, since every handset's first start is at midnight, with no epoch to keep. The member's word that a handset is their first is not enough: two could be told so, and an old certificate would then pass for a new purchase.
But a handset draws its member's words when they join, and the mark shows that it has not used them yet. That handset, and no other, holds the first epoch.

Its orders have no id and no round, just as those from before claims had, and a recovered handset would have suspected an unnamed refund in each. An id on the first would have cost 34 bits on a sixth of a market's orders.
The first order says instead that the orders before it are *not* receipted, which no other handset ever says at number 0.

The simulator sets up every marked handset so. That is kinder than a valley in two ways: a housemate who joins a running handset claims and is checked once, and its members look at their balances only once the last payment has ended.
A member who looks after each night's restart costs one routine check, as before.

## Figures
One run each, with stand-in signatures, of one build with and without `--no-marks`, to 37,000 s. Waits count what was in flight.

| | relay s | upkeep | payments p50 / p90 / p99, s | texts' p50, s |
|---|--:|--:|---|--:|
| `real-day` 5, no marks | 9,690 | 23% | 73 / 146 / 351 | 404 |
| with | 5,476 | 4% | 69 / 133 / 303 | 321 |
| `real-day` 6, no marks | 10,490 | 24% | 71 / 145 / 380 | 263 |
| with | 5,767 | 4% | 72 / 162 / 468 | 198 |

**The payments gained nothing that one run can show.** That was a wrong guess: the upkeep had been waiting for idle relays, so nearly all of it fell in the night and the early morning.

## A stall whose battery was out
It asked for each missed certificate in a frame of its own, acked it, and then called it out three to five times for the square. Now it names them in one list, the payers call them out, and the receipts share a bulletin.
`flat_battery` in `sim/tests/marks.rs` has it off for 15 minutes, with a customer every 11 s. Waits until the payer is shown *Paid*, in seconds, as p50 / p90 / the last. With no outage they are 36 / 54 / 70.

| | those who paid meanwhile, from its return | those who pay from five minutes later |
|---|---|---|
| No mark, as it was | 1,966 / 2,292 / 2,670 | 750 / 1,586 / 2,026 |
| The mark alone | 374 / 1,275 / 1,667 | 146 / 385 / 932 |
| The mark and the list | 148 / 411 / 757 | 35 / 57 / 88 |
| **And payers ask again when they hear the stall** | **50 / 106 / 230** | **36 / 79 / 166** |
| All that, with no mark | 587 / 1,161 / 1,330 | 54 / 585 / 1,276 |

With no mark the stall earns 6 ms a second. Its new customers' receipts take about 4, and the backlog needs 1.3 s, so five minutes cannot be had. The stall itself shows each new sale as paid in the usual time.

| tried with no mark, and dropped | next customers' p50 |
|---|--:|
| No list until the stall has a full frame in hand. Acks of what came by relays never let it save that up | 2,861 |
| New receipts in the bulletin too, and not read out | 313 |
| The same, ahead of the backlog | 684 |

## `real-day-failure`
Its power cut also takes the clocks, so the marks are blank and gain it nothing. In valleys 5 and 6, four and five relays are off for 15 minutes, and lie on the far wards' way to the market.
They come back with no airtime and earn 21.6 s in their first hour, for 36 and a reserve. Those wards' median payment then took over 10 minutes for one and a half to two hours, and the others' was back to normal within half an hour of the rain's end.

One of them spent its first eleven minutes telling its village's handsets the time, before it could ask its peers anything. A dry relay with a payment waiting now answers one handset in 45 s.
Valley 6, to 37,200 s, one run each:

| | two of the four waking seats vote after | all four | unpaid at the stop |
|---|--:|--:|--:|
| Before | 15 min | 24 min | 2,229 |
| After | 12 min | 17 min | 1,885 |

What is left is the hour at 0.6% duty, which the rule of the burst sets, and comparisons that share that with forwarding. An FRAM, which a flat clock battery does not blank, would end both.

## Found by the swarm
`--deaths --marks`, seed 46 at the time, left an account stuck for good, and the mark had no part in it. One of five live seats held a chained vote. The recovered handset knew the number before only from the history, so it
took the vote's paper for lapsed, and could neither finish that order nor rule it out. It now fetches that certificate.
