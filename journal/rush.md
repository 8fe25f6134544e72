# The rush in the square, and the jam after it

**Problem.** At `1815ee73`, 50 to 85% of a day's 250 slowest payments were keyed in within half an hour of the rush. A trace of each such payer showed that the relays were often not to blame.

- Payers offered an order for 60 to 145 s before an aggregator took it. Receipts, put off by 60 s, were read into the peak on the same channels, with the priority of a roll call.
- 6 to 7% of the rush's orders were in two batches. A payer chained a second payment to an order whose batch had already filled. The chain was then refused as settled, and its payer, away offering it, had missed the first certificate.
- Such a payer's question was dropped after three busy senses, for minutes on end.

## Method

A run was played to three minutes before its rush and then forked, so that a trial cost under a minute. Settings were varied together, in near-orthogonal designs of 32 to 48 runs in five valleys, with stand-in signatures.
The switches are in the commit "Keep the trials of the rush, as a patch on f1f1fe93".

Each figure is one change by itself: the difference, in hundredths of the logarithm, in how many of the rush's payments took that long. The standard errors are 10 to 18.

| change | over 140 s | over 200 s | built |
|---|--:|--:|---|
| No chaining to a batch that has most likely filled | −29 | −40 | Yes. It also saves 5% of the relays' airtime |
| Receipts after 150 s, for 60 | −29 | −32 | Yes. Those payers are told about 20 s later on average |
| After 100 s or 210 s, for 150 | +24, −5 | +42, −30 | No |
| A question tries the channel eight times, for three | −6, −15 | −27, −36 | Yes |
| Roll calls 0.3 s apart, for 0.5 | −7 | −39 | Yes |
| A payer asks after 1.5 missed assurances, for 2.3 | −4, −17 | −14, −4 | Yes |
| A long wait hurries a batch further | −12 | −14 | Yes. It deleted a parameter |
| A new offer replaces a queued one; held payments look every 40 s; a window of six | −3 to −5 | −7 to −13 | Yes, though within the noise |
| Old offers back off less | −21, −15, +9 | −19, −16, +16 | No. The first figure was luck, or gone with the other changes |
| Taking over a silent channel sooner | −13, −3 | −7, −11 | No |
| A smaller gap for strain | −19 | −19 | No. Storms need that gap |
| Batches 2.4 s apart, for 3, or 4.1 s, for 3.5 | +4, +18 | +13, +25 | No |
| No wait for a lull before evidence; receipts on the smallest wards' channels | +14, +21 | +6, +22 | No |

Nearly that set together, over ten runs each, took the payments over 140 s from 181 to 138, and those over 200 s from 87 to 61.
Putting receipts off only at the peak left the waits as they were, and 250 fewer payers were told over 20 s late.

**After the rush.** What a rush spent comes back when it leaves the duty cycle's window, so long intervals buy less then. Halving their growth took the payments over 140 s, in the 50 minutes from the rush, from 432 to 272, for 4% more airtime. That is the mean of five valleys, one run each.

## The jam

In `forked` and in realistic `mouth` valleys, one seed copes and the next falls hours behind. In a jam, 35 to 40 batches in 100 were sent again, since dry relays drop them, and late payments took a sixth of the airtime.
Three faults of the pace showed there:

- Word of a dry way expired after ten minutes, which is just when no batch comes back. Queued aggregators then all sent.
- Their timers ran in step, so several sent in one second.
- Only a seal that got through reported the relays' reserves.

Mending the first and third gave 1,346 payments over 800 s in the hour after the rush, against 1,696 (16 and 32 runs, in four hard valleys). In a design of 36 runs they showed no effect, so the gain is not certain. **They cure no jam.**
That trial also had a newcomer take a standing queue for a dry way. That was left out, since it makes a forged queue much longer.

**What failed,** with standard errors of 13% in the mean wait:

- A longer gap among dry relays, longer timeouts, longer queues in relays, and rarer slots for late payments: no gain.
- Late payments' certificates below fresh trade: 14% worse.
- A smaller reserve against what serves one payer: 28% better in that design, and no better in 16 further runs.
- Holding evidence while reserves are under 7 s took a tenth off a batch's cost in the first hour, and the same evidence then came in the jam.

**What binds.** In `forked`, steady trade takes about 80% of its bottleneck's budget and the rush another third. The backlog that follows costs a quarter more, through shoppers who leave, so it does not drain while the market trades.
In other valleys the rush's tail is now lost batches and seals, and second payments that wait for the first. An order's columns take 26.3 of its 31 bits and are within a bit of their entropy, so a better code was priced at 5 to 8% and not built.
