# Where one more relay helps

**Problem.** A steward can afford one more relay, and a simulated day for each of 170 places is too slow a way to choose.

**What was built** (8c45cca, `crates/plan`). A flow model of the busiest hour, routed to make the *strain* small: the sixth root of the sum of
the relays' loads to the sixth power. The peak alone is a poor guide, because a valley has a bottleneck on each side of its market and
easing one leaves the peak where it was. Each surveyed place in earshot of the four busiest relays is tried, with the wards drawn anew.
A relay above a spot gets that spot's own links plus the gain of a roof, which is read from the survey. A plan takes about 10 s.

**A wrong guess.** At first the busiest hour was the one with the most requests. With a small market that was an evening of texts, in which
the busiest relay was at 20%, while the market hour had it at 65%. Now both hours are routed and the worse one is kept (6f25b1f).

## Confirmed by runs

`harrow plan SCENARIO --add-relay MORE`, then `harrow sim` on both, at 6f25b1f, until 16:00, with seeds 1 and 2. Three valleys, with 4% of
market day's payments and 20% of its texts, since the full day still collapsed at that commit. The measured strain is over the market's six hours.

| valley | new relay at | strain foretold | strain measured | texts' p90 while trading | payments' p99 |
|---|---|---|---|---|---|
| reference | v15d | -6% | -5%, -5% | 220 → 199 s, 200 → 181 s | 116 → 68 s, 71 → 68 s |
| second | v15b | -7% | -7%, -5% | 201 → 159 s, 165 → 145 s | 73 → 70 s, 71 → 68 s |
| third | v13d | -9% | -6%, -8% | 191 → 149 s, 181 → 143 s | 77 → 83 s, 83 → 136 s |

The strain falls about as foretold, and texts are quicker in all six pairs. Payments' p99 rests on ten payments and shows nothing either way.
In the reference valley the model's four busiest relays (r39, r31, r47, r44) are the run's four busiest. In the third it names the busiest
and in the second it ranks the busiest second.

**What it misses.** Its loads are too low: 65% in the busiest hour where the run has 81% over six. It knows nothing of collisions, link acks,
upkeep or handsets that forward, and it underrates the relays around the market, which ack every handset there. No run tried a place that it
ranked low, and none tried a loss that it warns of.

## Again, on the full market day (`b8820a0`)

The same three valleys and two seeds, to 14:40, before and after the relay that the plan ranks first.

| valley | new relay at | strain foretold | payments' p99 | p99 in the rush | texts still waiting |
|---|---|---|---|---|---|
| reference | v15d | -7% | 293 → 181 s, 160 → 151 s | 533 → 353 s, 295 → 221 s | 7,044 → 6,558, 7,110 → 6,468 |
| second | v14b | -8% | 158 → 157 s, 160 → 143 s | 198 → 257 s, 207 → 219 s | 8,129 → 8,261, 8,302 → 8,235 |
| third | v13d | -10% | 161 → 140 s, 142 → 134 s | 244 → 243 s, 267 → 186 s | 6,816 → 6,697, 7,039 → 6,611 |

Payments' p99 is shorter in all six pairs, by 9% at the median. Each pair alone is within the spread of seeds. The measured strain now moves by about 1%, since
texts take up whatever is freed. For the same reason the relays that send most are no longer the plan's bottleneck: those round
the market hold airtime back for a rush, and the outer ones spend theirs on texts. Still no run has tried a place that it ranks low.

**A weak point.** It warns that r69's loss leaves 32 members of v23 cut off and without a quorum, and says nothing of its neighbour r68. On `ordinary-day`
with r69 off, five payments were never paid and 1,379 texts never came, and each payment left pending was from or to v23. With r68 off, all arrived.

## A verdict

The founding said "This plan can work" of a plan whose one link was at 159%, and `harrow sim` then gave it a median wait of 32 minutes.
To calibrate a verdict, 20 plans were drawn at random: two to five villages in a line, joined by one or two relays, with 120 to 900 members.

**The first guess was wrong.** Of the first eleven played, all missed the aims, though nine had loads under 60%: p50 from 81 s to 55 minutes. The cause was the
made-up hour, which began 15 minutes after every radio was switched on, with no airtime saved up. That is `market-hour`, and not a market day. With three
hours before it, all 20 coped, one run each:

| the model's busiest relay | under payments alone | plans | payments' p50 | p99 | texts' p50 |
|---|---|--:|---|---|---|
| 20 to 56% | 16 to 36% | 13 | 10 to 47 s | 82 s to 2 min | 2 to 14 s |
| 63 to 90% | 28 to 40% | 4 | 45 to 49 s | 84 to 86 s | 3 to 16 s |
| 106 to 161% | 44 to 52% | 3 | 44 to 48 s | 82 to 97 s | 2 to 16 s |
| The reference valley, 243% | 81% | 1 | 53 s | 195 s | 10 min |

So the load of all traffic says little: texts are compressed, wait, and go by hand. The verdict calls a plan *tight* from 100% of that or 60% under payments,
and refuses it only when payments alone pass 100%. It errs on the safe side: four plans that coped are called tight. No plan in this set jammed, so the line between *tight* and
*will not cope* is argued and not measured. A run gives its own verdict in the same words, from the waits.

## The verdict passed valleys that jam

The model was held against the days of 0.2.0's results. It passed none of the twelve `real-day` valleys, but `dales` was tight only by its texts, at 107%. With a quarter of those
taken out it passed, and in the simulator 325 payments were unpaid at the close. Its side dales give many equal ways, which the model shares perfectly and the mesh does not.

| candidate for a second figure: the busiest relay under payments alone | ten drawn plans of up to 1,500 members | sixteen full days | `dales` |
|---|---|---|---|
| Routed perfectly, as before | 18 to 96% | 37 to 94% | 40% |
| The same with every link 3 dB weaker | 26 to 146% | 43 to 160% | 54% |
| **By the cheapest ways, with no detours** | 29 to 106% | 130 to 301% | 235% |

Only the last sets `dales` apart, so a plan now passes only if that is under 100%.

Those ten small plans and ten heavier ones were then played, one run each. They have two to six villages in a line, 4.5 km apart, one to three relays between each pair, and 120 to 1,500 members.

| the model's busiest relay, under all traffic | plans | coped | tight | jammed |
|---|--:|--:|--:|--:|
| Up to 75% | 8 | 8 | 0 | 0 |
| 87 to 99% | 8 | 6 | 1 | 1 |
| Over 100% | 4 | 1 | 1 | 2 |

The one that jammed at 91% had payments at only 41%. Its busiest relays spent half of their airtime on upkeep, hop acks and routing, which the model leaves out. Another jammed with payments at 56%.
So the lines moved from 100% to 75%, and for payments from 60% to 50%. The price is that six of those eight plans cope and are called tight.

Sixty fresh plans of 600 to 1,500 members checked that. The new verdict passed 14, and each of them coped in its run. All runs were of 0.2.0.
*Tight* still covers plans that cope and plans that jam, and only a run tells them apart.

## The verdict at its edge

Plans that pass easily prove little. `crates/sim/examples/verdicts` thins a scenario's trade until it only just passes, and then plays it. Each valley ran once.

| valleys | jammed | why | what was done |
|---|---|---|---|
| Twenty drawn foundings, of 400 to 1,500 members in three to seven villages | 1 | Its handsets' start kept one ward's seats at 99% of their airtime, before any trade | An expected failure, in `sim/tests/long_ward.rs` |
| Three of those that coped, with the market at the radios' start | 3 | No airtime is saved up | Such a plan is no longer passed |
| Eight of `harrow draw --minutes 240`, with 195 to 510 members | 8 | They open at the start too. But with three hours before it and 20 payments an hour, a payment between home and the market still took an hour | The model now counts a certificate's way to a distant payee, which was a third of the relays' airtime. That did not save its verdict, since the wait was not from load. After `1815ee73` that valley is tight, and no longer jams |

**A wrong guess.** The first jam was put down to votes that cross between two villages, and `ca2284cf` had the model follow them from seat to seat. That valley was still passed, at 71%,
and jams with a quarter of its trade as well. The change was taken out. Twenty fresh foundings all coped under it.

No full-size day passes, so none of those that jam is passed. But the model does not rank them: under 0.3.0, `real-day` jammed in valleys 50 and 52, with payments at 59% and 64%,
and coped in valley 51 at 131%. The model has no echoes. The lines were not moved to fit those few points.

## Each added relay

[founding.md](../docs/founding.md#more-relays) has the runs. An added relay had been given the survey's links as its true ones, which flatters the advice where the survey is wrong.
It now gets the true links of its place, plus a roof's gain. No run has put the same number of relays at places that the plan ranks low.

On the doubled day, two relays took the payments unpaid at 11:00 from 3,145 to 170, and six more only to 132. Five of the eight went to the west, where the model's busiest relay is busy with texts.
Ranking places by the payments alone was not tried.

## A burst from home

The founding guide's valley of seven relays "could work", with half of its market's payments in 6 s. Twenty dues at one moment and thirty purchases in five minutes,
all from home, then took a median of 12 minutes with 39 members, and 9 with 23. With 7 members, ten payments took 23 s. The market's hour does not show this, since an aggregator gathers it.
A plan now passes only if that burst meets the same aims, in the largest ward. Most plans are therefore *tight* until payments from home are gathered too.

**A wrong first try** always played 50 payments. In a ward of two that is one handset sending all of them, which measures its duty cycle and not the valley.

## Room to grow

The model's loads say little of how far trade can grow, so `harrow plan` plays it: once, twice and four times the payments, until they miss the aims. It then plays that load with the relay that the model ranks first.
Each run stops half an hour after its last payment, since a jammed day would take hours more. A small valley takes seconds, and so is played unasked. The doubled `market-day` alone took 22 minutes
of a busy core with stand-in signatures, so there it takes `--room`. One run for each load is a rough guide near the knee.

## What added relays gain

These are, by `harrow plan --add-relay` and `harrow sim --stop 39600` on valley 50, payments' waits in seconds until 11:00, which is past the rush. Each is one run with stand-in signatures, of `c07647f4`, or of `39722a5a` for the doubled day. Luck alone can move a p99 twofold.

| relays added to 70 | `real-day-forked`: p50 | p90 | p99 in the rush | `market-day-mouth`: p50 | p90 | p99 in the rush | `market-day-double`: p50 | p90 | p99 in the rush |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 141 | 3,044 | 4,073 | 74 | 151 | 432 | 137 | never | 2,538 |
| 1 | 114 | 2,157 | 3,632 | 73 | 158 | 625 | | | |
| 2 | 73 | 166 | 449 | 65 | 123 | 303 | 70 | 550 | 1,347 |
| 4 | 64 | 126 | 436 | 65 | 127 | 307 | 67 | 410 | 2,061 |
| 8 | 63 | 135 | 456 | 58 | 101 | 260 | 60 | 446 | 1,218 |

The wards are drawn anew with the added relays, as before a founding. A relay that is added afterwards only forwards.
