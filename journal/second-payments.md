# The second design's payments, and why the nodes do not run them yet

## Where it stands

The second design runs whole, in the simulator and as real processes, but it collapses on market day. So the nodes run the first design, and main keeps
only `crates/network` of the second. [The second attempt](#the-second-attempt) has the latest figures, and says which commit to go on from.

These are from real starts, at `733ac9c`, one run each. The first design's are at `1a76547`.

| scenario | second design, payments p50 / p99 | first design |
|---|---|---|
| `ordinary-day` | 9.6 / 502 s. Texts 0.8 s at p50 and 12 minutes at p90 | 7.0 / 33 s. Texts 3.5 s and 96 s |
| `hamlet-rush`, seeds 1 to 4 | 1,300 to 3,200 / 6,700 to 10,700 s, all paid | 840 / 5,000 s, the medians of 20 seeds |
| `market-day` | From 08:25 on, a batch takes 3 to 12 minutes from being ready to being answered (`839ea5a`). The whole day was stopped after 28 minutes of computing, so it has no figure | See the README |

At `9985c9e` the workspace's tests pass, and so do 200 seeds of the swarm. Of the next 500, two fail, and four with `--deaths`, all because
something is late. The browser tests, `tests/ordeal` and the fuzzers have not been run on it. Tests of the first design's modes were deleted there, and some
limits were loosened (a missed receipt from 20 to 60 s, a forged delay from 1.5 to 2 hours). Those need an independent check before it is switched on.

## The design at the first attempt

- **An aggregator** for each ward collects orders on a rendezvous channel, and its ack is a lease. While that runs it owns the retries.
- **One controller** turns the congestion mark on replies into a *patience*. A batch leaves when the root of the sum of its orders'
  squared waits reaches that, so a rush fills batches and does not add many.
- **A batch of up to 64 orders** goes to the nearest seat, which multicasts it. A token with the running sum of votes passes by anycast.
- **Repair is lazy.** A witness asks for what it lacks only when a vote needs it, and abstains if it is far behind.

In steady trade with no texts, that is as fast as the first design and no faster: 49 s at p50 and 157 s at p99 to the first vote, and
15 s more to the payee at p50. The relays on the way east are then at 85 to 100% of their budgets.

## How it collapsed, and what stopped each collapse

The rush brings 1,900 payments in three minutes, against 380 in five minutes before it. The measure is batches answered in each five
minutes of the 25 after the rush, with no texts. Steady trade needs about 16 of 24 orders, or 8 of 48. Each row adds to the one above.

| commit | change | answered | what was then seen |
|---|---|---|---|
| `e72f7ec` | An interval that follows congestion, and a queue at the witness | 0, 1 | An aggregator gave up after 85 s and forgot its batch, so late votes were wasted. Its payers offered again |
| `18b6ad1` | Batches are kept, leases renewed, and a resend pauses the others | 3, 2, 3, 1 | Forty batches left in the rush's first five minutes, before any was overdue |
| `e20a6b1` | A window of one batch for each ward | 6, 8, 5, 1, 6 | When the window opened, six waiting batches left in the same second |
| `2cf3df0` | The oldest claims the window, and listens before it sends | 1, 4, 3, 5, 7 | Two fifths of the relays' airtime carried long certificates to payers, one at a time |
| `9008b58` | A certificate goes to a spot once. Longer leases, and slower retries to a dry relay | 4, 6, 8, 8, 8 | Replies died on the last hop into the market |
| `839ea5a` | Lookouts stay, and questions for receipts space each other out (real starts from here on) | 7, 12, 8, 13, 17 | The backlog drains, but by only a tenth of the trade |

On `hamlet-rush`, from founders, four seeds left 3 to 159 payments unpaid at first, and none from `18b6ad1` on, save 4 and 2 in two later runs. The
largest step there was a witness's admission gap that grows smoothly with congestion, in place of a threshold.

The lesson is that an interval is open-loop control, and only a window bounds the work that is outstanding. The first wrong guess was that the
controller alone would do, as the second design's rules suggest. The second was that handsets' airtime is free: an aggregator that retries four fragments
at SF10 spends its own budget, and then cannot announce the certificate.

## What binds now

**A longer batch does not make a payment cheaper.** Raising the least patience from 120 s to 200 s left the congestion marks where they were. A
stall proves its takings to its own ward by showing a whole certificate, and a witness that missed one is sent it whole. That was about 30% of all relay
airtime in steady trade, and it grows with the batch. So congestion lengthens batches, which lengthens evidence, which feeds congestion. With texts
flowing, the patience reaches 600 s before the rush has begun.

An oracle says how much that is worth. With credit limits so high that no evidence is ever needed (`839ea5a`, with the later price for copies):

| in steady trade | relays' budgets in use, added up | patience | after the rush |
|---|---|---|---|
| no texts | 34.5 | about 330 s | still behind after 45 minutes |
| no texts, no evidence | 30.6 | about 165 s | a batch waits a minute or two after 25 minutes |
| texts, no evidence | 44.1 | 180 to 450 s | still behind after 45 minutes |

So there are two next steps, and neither is enough alone.

1. **Short evidence.** If witnesses sign a Merkle root of the batch's frames, one payment's proof is one frame and a short path, whatever the batch's
   size. That changes what is signed, so it needs the model check, the planted bugs, `docs/protocol.md` and the second verifier.
2. **Texts must give way sooner.** Priority in the queue is not enough, since texts spend the airtime that a rush would have found in hand. A larger
   reserve and earlier backpressure (11 s, level 9) did not help in one run. Time slots for relays, which the prototype for texts used, are untried.

After that, in the order of the airtime that they cost:

1. Retries on a hop, a quarter of all. A short probe for a lost ack would replace a whole frame.
2. Acks in frames of their own, a tenth of all and a quarter at the relays beside the market.
3. Location updates, 6%. The prototype for texts did without them.

Not built: leaving an order with the payee, certificates and receipts in bulk for those who have gone home, moving batching and delivery out of
`crates/ledger` into a crate of their own, and airtime by hour in the report.

## A shortcut that was unsound

A payer with a payment pending may sign the next ones as a chain. To let a chain grow while its first order was in flight, a later order was counted
as certified if the earlier one was *settled*, and not only if it was certified in the same batch. Review found a double spend with one liar:
a rival wins the first number, the books are closed on it, and the witnesses can no longer see that the chain had lapsed. `2b0f0df` took the rule out and
added the story that shows it. Without it a chain cannot grow in flight. That cost nothing measurable, since sending the chain twice had cost as much as it saved.

## The second attempt

It began from `88853c8`, which puts the second design back in service, and ended at `a7aa3e5`. Both are in main's history and not in its tree. To go on,
branch from `a7aa3e5` and merge main into it by hand. Lines there that end in `// PROBE`, the `probe.rs` files and the calls to `knob` are instruments, to be taken out
before it is switched on. Its texts, restarts, clock and measured links have journal files of their own.

The figures below are single runs of the reference valley. Unless a row says otherwise they have no texts and a warm start, and so flatter the design.

### Steady trade costs twice the prototype's

A fixed interval from a batch's first order replaced the root of squared waits, which had made batches leave too seldom in steady trade and too often in a rush.

| interval | payments p50 / p90 / p99 before the rush | the same with no evidence needed |
|---|---|---|
| 45 s | 51 / 96 s / saturates | 46 / 71 / 145 s |
| 60 s | 54 / 85 / 114 s, with the five busiest relays at 85% | |
| 70 s | 64 / 103 / 179 s | 62 / 95 / 139 s |
| 100 s | 85 / 136 / 195 s | |

At 60 s a batch costs the relays 4.4 s. The prototype's costs about 2 s, over paths of the same length.

| part of a batch | relay seconds | why it is more than in the prototype |
|---|---|---|
| To the ward | 0.96 | A header of 17 bytes against 9, and a quarter of hops tried again |
| The reply | 0.86 | The same |
| Evidence, and certificates that a seat missed | 0.83 | The prototype has no funds |
| The batch within the ward | 0.70 | A ward is 4 to 7 km across, and one multicast does not reach it all |
| Votes | 0.44 | |
| Acks in frames of their own, beacons and the rest | 0.53 | |

Between relays, four retries in five or more were needless: the packet had arrived and its ack was lost. From a relay to a crowd it is the other way round, and 11 to 17% of frames on links
below -4 dB reached nobody.

### What was tried, and gained nothing

| change | all relays over 2,300 s, in three valleys |
|---|---|
| None | 752, 634, 669 s |
| Crowds remember their claims and ack more surely, a multicast's copies take different channels, and a token's retries stop when it is heard further on | 738, 571, 618 s. The second valley was falling behind in both |
| Relays priced by the airtime in hand, with a finer scale | 741, 767, 644 s. The second valley now kept up |
| A much steeper price | 747, 786, 664 s. The five busiest stayed at 78 to 86% |
| A second multicast where one cannot reach the ward | 730, 742, 636 s. Seats asked for the batch half as often, and the second multicast cost what that saved |

The wrong guess was that a few faults in the link layer held the factor of two. It is spread over seven costs, none of them above a quarter.

### The rush

| with an interval of 80 s, to 18 minutes after the rush | p50 / p90 / p99 | relay seconds in its ten minutes |
|---|---|---|
| A batch is sent again after about 40 s (to 26 minutes after) | 101 / 637 s / never | 499 |
| After about 75 s | 87 / 393 s / never | 341 |
| And an oracle removes the collisions that the market's handsets cause | 79 / 210 / 827 s | 365 |
| And it removes all collisions | 75 / 140 / 231 s | 348 |

"Never" here means that over 1% were unpaid when the run stopped. Batches of 128 orders, a silent common channel at the market, and space between a batch's fragments each changed less than two runs differ by.
In the rush an order costs about 135 ms, since a fragment takes 3.6 relay frames and 1.4 retries. A relay that runs dry then earns at 60% of its budget, which is about what steady trade asks of it.

### With texts and a real start

At `31c75cc`, with the interval set by the square of the congestion, `market-day` collapsed 20 minutes after it opened: 10,853 of 15,168 payments were unpaid at 11:00. `mouth` and one channel did no better.
At `de65fde` the first half hour took 95 / 230 / 974 s, against 64 / 119 / 230 s from a warm start.

Marks double an order's length after a start, so nearly every batch has fragments. A certificate that is shown as evidence is then as long, and congestion lengthens both. An order cost 400 ms in that half hour.
**So a backlog makes each payment dearer here too,** which is what the design was meant to rule out. A window bounds the work in flight, and does not make it cheap.

### What to do next

1. Take [shared fences](shared-fences.md) over from the first design. They were built after these runs, and remove the marks.
2. Evidence whose length does not grow with the batch. Until then long batches are no cure for congestion.
3. Forward expedited packets as the first design does: several takers and a crowd in one frame, and no ack where the odds are good. It carries a batch and its reply for 1.3 s ([echo.md](echo.md)), where
   hop-by-hop acks take 2 s. Acks and custody suit texts, and should stay for them.
