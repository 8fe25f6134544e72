# A market's first minutes, and braking before a ward is dry

**Problem.** With measured links, `real-day` still jammed in valleys 6 and 7. A trace of every frame showed three causes.

1. **Lone batches.** A handset knew of a market only from a batch of six orders. Until then each order left alone: 16 batches to one ward in 80 s. Its seats sent at over three times their budget's pace for eight minutes.
2. **Claims.** Townspeople in earshot of the square had skipped their appointments, and all claimed as it opened: some 20 full batches for one ward in five minutes.
3. **The pace settled where a ward is dry.** It gave way only below 4.5 s in hand, and its longest gap, 54 s, still spent more than a seat earns. A dry ward's seats sent 69 full frames in 20 minutes, for 21 that reached them.

**Built.** A gathered crowd is a market from the start, only those in the square claim there, and at a market gaps and intervals grow as soon as a witness has less than 10.5 s in hand.

## Trials

The share of payments that took over five minutes, to 10:30, with stand-in signatures. Each figure is one run. *Jam* means given up with 200 or 400 payments overdue, and later trials had no such limit below 900.
The last tree of these trials, with its switches and tracer, is commit `5cd4bd17`. The runs were on several bases, before and after totals, and luck moves a figure by half, so only large differences count.

| on top of the row before, or as named | `market-day` | `real-day` | valley 6 | valley 7 |
|---|---|---|---|---|
| Only those in the square claim | | | jam at 09:56 | jam at 08:55, before the rush |
| A market from the start | 1.3, 3.1, 5.4% | | jam at 09:57; 16% | jam at 09:59; at 09:37 |
| Gaps grow from 10.5 s | 3.1, 4.6% | 13% | 11, 12% | 25%; jam at 09:55 |
| **Intervals grow by up to 80%** | 2.9% | | 13% | 31% |
| Intervals grow by up to 120%, with the old gaps | 0.2, 0.3% | 5% | jam at 09:59; 23% | jam at 09:27; 31% |
| Intervals grow by up to 200% | | | 17% | 27% |
| Gaps grow from 7.5 s, intervals do not | 2.3% | | jam at 10:13 | 26% |
| A ward is also paced by the wards on its way | 5.0% | | 21% | 24% |
| Relays keep 2 s for answers, with gaps twice the old | 2.1% | | jam at 09:54 | jam at 09:45 |
| As built, with wards of 800 | | | 21% | 20% |
| As built, with echoes priced at 30% | | | 16% | 29% |

Planning a ward's votes by measured links, and not by the survey, saved 3% of the airtime for payments. It was in some of these runs, and is not built.

At first this took `ordinary-day`'s p99 from 28 to 223 s. Braking early only at a market gave 170 s. The slow payers were nearly all the town's, where a few frames pass for a crowd,
so a crowd now counts only once relays say that visitors have gathered. To midnight it is then 6 / 27 s, and valley 7 opens without a jam: 64 / 180 s for payments keyed in by 08:50.
`market-day` would be better off with longer intervals and the old gaps, but valleys 6 and 7 would be worse.

## To the end of the day

One run each, with the chosen settings and totals as they stood just before they landed. *Before* is a90daf8a.

| | payments p50 / p99 before | after | unpaid, and texts not delivered: before | after |
|---|---|---|---|---|
| `real-day` | 136 / 35,142 s | 66 / 565 s | 0; 2,843 | 0; 0 |
| valley 6 | 2,107 s / never | 83 / 3,252 s | 5,190; 22,547 | 19; 8,516 |
| valley 7 | 1,333 s / never | 117 / 23,130 s | 1,704; 16,086 | 0; 5,178 |
| `real-day-dales` | not run | 51 / 194 s | | 0; 277 |
| `real-day-forked` | not run | Stopped at noon with 3,203 overdue | | |

On totals as they landed, and before those two mends, `real-day` gave 67 / 546 s and `market-day` 58 / 230 s. Every promise held in both, and texts' p50 was 1,342 s and 199 s.

## What binds now

In valleys 6 and 7, and in the forked one, one ward's seats are also the only way to the wards beyond it. Steady trade takes about 90% of their budget, so a rush's backlog
drains for hours, and about half of the far wards' batches then die in their queues. Roughly a third of what seats say among themselves is repair: each batch is called out 1.6 times,
and certificates are shown again to seats that missed them. On `real-day-dales` the texts were still draining at the end, at about 400 an hour.
