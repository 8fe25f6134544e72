# The simulator and the swarm

## The medium

**The problem.** About 1,000 handsets stand in the market and a day has around a million frames, so anything done for
each radio and each frame is done a billion times.

**What was chosen.** Listeners are indexed by site and tuning, so a frame never touches a handset that listens elsewhere.
A frame's fading at a radio is a function of (seed, frame, radio), not the next number from a stream. That gives it one
strength whether it is heard, sensed or interfering, with nothing stored, and lets us skip every draw that decides
nothing. A stream would have needed a table of strengths for each frame in the air. Only this design was built: on
`market-day` at `8033b3d` the medium's two hottest functions took 2.2% of the time, so there was nothing to compare.

**Where the model is silent we took the harsher reading.** Sensing another channel costs a retune each way and drops the
frame being received. A handset stays locked on a frame that will be lost. Any overlap counts a rival's whole power.

**A wrong guess.** We expected pairings to be most of a run, and built the shared cache of verdicts first. The curve
arithmetic is a tenth to a fifth. The rest is spread thin over the nodes, and grows with frames: a run that collapses into
retries is also slow to simulate.

## Speed

The target is a whole `market-day` in five minutes. Each figure is one run on a shared machine, so differences under 10% mean little.

| change | measured on | before | after | kept |
|---|---|--:|--:|---|
| Keys made here are enrolled without a proof of possession being made and checked (`03dfc2c`) | start-up | 6.8 s | about 1 s | yes |
| With that, bits read and written a word at a time. Every handset in the square parses every certificate | the first ten hours | 58 s | 50 s | yes |
| Thin link-time optimisation, and a polynomial for the error function (`033c585`), with porters taken out meanwhile | the same | 50 s | 41 s | yes: a rebuild takes 29 s against 25 |
| A frame's hearers shared between two threads | the same | 38 s | 34 s | yes |
| and between four | the same | 34 s | 37 s | no |
| The second thread kept awake, and given shares half as large | half a market day to 09:43, on two cores of an idle machine, thrice | 47 to 60 s | 44 to 56 s | yes: the medians are 60 and 44 |
| `mimalloc`, with huge pages (`033c585`) | the first ten hours | 41 s | 34 s | no: a handset's process went from 14 MiB to 25 |
| `mimalloc` without huge pages | the same | 45 s | 41 s | no: too little for a C library |
| The daemon's crates optimised for size | a rebuild | 29 s | 33 s | no |
| An index of what waits in a relay's queue (`d8bde5d`) | eighteen collapsed hours | 653 s | 646 s | no |

**While the day collapsed, the target was out of reach.** A collapsed day took 603 s before these changes and 336 s after the first three, but over 14 minutes a little later, when the
protocol had changed and retried more. Half a market day, which does not collapse, took 121 s to 15:00 on two threads (`572697a`). No run of one valley passed 0.7 GiB.

The index was a wrong guess. Walks through the queue were a quarter of the profile, but the cost is in fetching the queue from memory,
and most likely moved to the walks that were left. Threads gain little because only a crowd can be shared out: in ten and a half hours, 24 million
hearings by handsets were a third of the time, and the rest was some 8 million turns of a few microseconds that follow one another.

### A whole market day

Once the day was carried, it was 1.3 million frames over 36 hours, and more than half of them after the market.

| | one thread | two threads | machine |
|---|--:|--:|---|
| `7e33679` | 424 s | 349 s | shared, load 15 |
| No hop is chosen for a piece that cannot fit the frame (`d0df1d8`) | 349 s | 301 s, in 0.53 GiB | shared, load 25 to 33 |
| `f158cfe`, held to two cores, thrice | | **279, 292, 296 s** | nothing but these runs, five at once |
| The same, with each node always on the same thread, and relays shared out too | 343, 362, 363 s | 268 to 301 s, over three sizes of share | the same |

So five minutes is met by a few percent, and only with both cores. The second thread spins, so two threads use about 565 s of processor time where one uses 350.

A relay that filled a frame chose a next hop for forty waiting pieces, even when there was room for none of them. The last row was a wrong guess:
hearing is mostly waiting for memory, and I expected a node that stays in one core's cache to halve that. It made no difference, and was not kept.
Huge pages for the C library's heap gave 4%. What is left is flat: handsets hearing a crowd 25%, walks through relays' queues about 12%, routes 10%, curves 8%.

### From a real start

With real starts the day is 1.7 million frames, and it took 403 s on two threads of a busy machine (`6dbaca5`). So five minutes is no longer shown to be met.

`b8cb985` keeps one alarm for each node in place of a heap, and fetches a frame's hearers from memory ahead of their turn. The record is the same, byte for byte.

| measured on `market-day`, three runs each | before (`b40a422`) | after |
|---|---|---|
| To 09:10, one thread, six runs at once on a busy machine, processor time | 71, 72, 75 s | 59, 63, 64 s |
| To 10:00, two threads held to two cores of an idle machine | 80, 95, 99 s | 82, 87, 98 s |

So it saves about 13% where runs share a machine, and nothing that can be told from noise on two idle cores. That commit also brought `mimalloc` back.
`48168c0` took it out again, for the reason in the first table, and the figures here are without it. Huge pages for the simulator alone would need a program of its own.

## Our own checker

Tests must run with Rust alone, so `crates/scenario/src/promises` holds a record to the promises. On `hamlet-storm` seeds 1
to 100 at `a8637f8` it and the reference checker passed the same 95 runs and failed the same 5. Those five broke no safety
rule: the ward's relays were spent, and stayed spent on retries to the end of the run. Ours leaves out the reference's
checks on the runner (duty, only a working node acts, seven nearby witnesses), and adds "an affordable payment is paid".

## The swarm

**Cheap seeds.** Small valleys and a dozen payments, with real signatures, cost 0.3 s of one core a seed. Each storm
leaves out a random set of fault kinds, so that the rest meet more often.

**Two looks, not one.** The first plan was to heal, have every account pay, and check at the end. But a new payment makes
its handset catch up, which hides exactly the bugs where something never settles by itself. So stock is taken after six
quiet hours, and again after the coin has gone round.

**Planted bugs**, each against seeds 1 to 200 (not counting seed 34, which failed twice for a reason of its own). The first round, at `62194ff`, missed five. We added a watch on waking
relays, storms that split a ward's votes on purpose, and clones that ignore their limit, and tried those again at `a25b2d0`.

| bug | seeds failing, first round | second | caught by |
|---|--:|--:|---|
| The radio goes before the disk | 7 | 6 | a vote is on disk before it leaves |
| A quorum of four | 56 | | five witnesses voted for what a payee holds |
| A witness votes twice in a round | 29 | | a sound witness votes once in a round |
| A statement's credit is counted twice | 169 | | a handset shows the true balance |
| No statement is asked for after a restart | 5 | | a handset shows the true balance |
| No fence after a restart | 26 | | the true balance; five votes reach their payee |
| Completed is shown before the receipt | 200 | | a request is paid once |
| A certificate to deliver is not saved | 60 | | five votes reach their payee; nothing stays pending |
| A taking is not saved | 37 | | a payee is shown a payment once |
| Witnesses never nudge a payer | 18 | | the true balance; every node settles |
| No catch-up after a restart | 0 | 35 | a relay catches up before it votes |
| Witnesses do not check funds | 0 | 11 | no balance below its limit |
| Three oaths, or one backer, rule a value out | 0 | 3 | only one order at a number can ever be certified |
| A later round needs no proof | 0 | **0** | |
| A waking witness does not take its peers' locks | 0 | **0** | |

The last two are still missed. The first needs a payer who proposes what the reports forbid, and no node in the swarm
does; that is the model check's ground. The second does no harm until a second witness is faulty, and a storm has one.

**The test was wrong three times.** It damaged a disk while the relay was off, and then blamed an audit for reporting the damage
(seed 464); the damage now comes with the power. And it wanted a lock on disk behind every vote, but a witness that votes
and sees the seal in one turn writes only the certificate (seed 97); that is now accepted in the lock's place.
When batches came to hold chains of orders (`abd1552`), it could not see a chained vote on the disk, and failed 175 seeds
of 400; it now reads those too.

**What it found.** 10,000 seeds at `af0f42c` took 486 s on six cores. Witnesses voted on 145,395 numbers, split over 1,002
and went to a later round on 1,609. No rule of money was broken. Three seeds failed, all from one cause: a handset that
moves a short way hears much the same relays, and goes on believing that it is where it was.

- Seeds 747 and 6629: texts never arrived. The last hop was always tried by the cheapest relay for the believed spot, which
  the handset could not hear. Now that relay stands aside after four misses, if it has lately heard the keeper of the
  spot. (Without that condition it broke the test of a village that has lost its relay.) Both seeds pass with this alone.
- Seed 6348, like seed 34 at `a8637f8`: the handset had left the market and believed that it had not. A payment to it took
  3.4 hours. Having a handset give up a village spot whose keeper it has not heard for an hour cured none of the three,
  and was dropped. This case is open.

At `3c21d22`, after changes made for speed, 44 seeds of 1,500 no longer settled, and about 40 of the 100 `hamlet-storm` runs.
None broke a limit or paid twice, but payments stayed pending, so that balances and audits disagreed at the end, and some
texts never arrived. With `0635fef` and the reading of chained votes, seeds 1 to 500 passed again.
