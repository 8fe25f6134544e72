# 416. Storms, doubled days and forked valleys drain, but not within 12 hours (K17, K18, bugs 58 and 172)
**State:** open. **Found by** a model playing jammed days to their end, after [410](410-acks-of-other-frames.md), [411](411-totals-that-never-come.md) and [412](412-repeats-that-keep-a-jam.md).

Every figure is one run with stand-in signatures and a log of every parcel, on `harrow draw --day DAY --seed N` with a later end. The last request is at hour 24, so the aim is hour 36.
The last section has the figures of today's code. That build recorded no frames, so no run has the checker's verdict. All but the first column below had [413](413-forged-word-of-a-jam.md) too.

## Valley 70, where the causes were traced
Each pair is the payments unpaid and the texts not stored, at hour 36. The later columns have untagged payments, and so cannot be held against the first.

| day | c831c287 | with 410, 411's first form and the ledger's arrivals | all had ended by hour |
|---|---|---|---|
| `real-day-failure` | stopped at hour 22, with 2,235 unpaid | 0, 2 | 37 |
| `real-day-spread` | stopped at hour 31, with 2,851 unpaid | 690, 3,149 | 53 |
| The same run, with those three switched off from hour 14 | | 1,104, 8,832 | stopped at 38 |
| `market-day-double` | stopped at hour 19, with 13,387 unpaid | 625, 14 | 50 |
| `real-day-forked` | 4,648, 8,420. At hour 62, 4,086 were unpaid | 1,427, 1,825 | 61 |
| `market-day-storm` | 5,527, 5,750. At hour 96, 1,246 were unpaid | 3,970, 823 | not by 72 |

The storm led to the rest of 412. Valley 70 was not played again with that.

## Valley 71, on which nothing was tuned
This has tagged payments, 7ebc4918's savings on sales, and 410 to 412.

| day | unpaid at the close | at hour 36 | all had ended by hour |
|---|--:|---|---|
| `market-day` | 268 | 0, 0 | 25 |
| `real-day` | 508 | 0, 0 | 28 |
| `real-day-spread` | 525 | 0, 0 | 28 |
| `real-day-shuffled` | 1,010 | 0, 0 | 31 |
| `real-day-two-towns` twice running, so the aim is 60 | 1,395 | | 58 |
| `real-day-failure` and two ordinary days, so the aim is 84 | 1,237 | 0, 96 | 76. At the three midnights, 7,280, 11 and 31 texts were on their way |
| `real-day-forked` | 3,116 | 575, 1,230 | **46** |
| `market-day-storm` | 7,958 | 2,640, 56 | **between 48 and 60.** Every payment and text that the simulator counts as owed came |
| `market-day-double` | stopped at hour 12, with 14,124 | | not known |
| `market-hour`, whose aim is 13 | | | **The slowest payment took 14.1 hours** |

`market-hour` got no better. Its slowest payment took 13.8 hours in the reference valley, for 13.4 at c831c287, and 15.2 in valley 70, for 13.2. That was not traced.

## What binds
A few relays make a cut of the valley, and send for 86 to 91% of their budget until their queues are gone. In valley 70, before 412, 44 to 56% of that was first copies. The rest was acks (12 to 18%), a hop's repeats (9 to 19%),
twins (6 to 12%) and senders' repeats (7 to 17%). So with no waste at all a cut would carry about twice as much, and **it is not shown that airtime cannot suffice.**

## Tried
- **Carrying every probe and its report,** in place of dropping one that has waited an hour. From the same state at hour 14, `real-day-failure` ended at hour 42, for 37. Not kept.
  So in a jam that lasts, a text that is truly lost is asked after in earnest only by its fourth probe, 32 hours on.
- **Sending a hash for a certificate that has crossed a hop before.** Counted from the logs, it would save the busiest relays 14 to 19% in `market-hour`, and 0 to 7% on the storm and the fork. Not built.

Nothing was tried for bug 172. Its sender cannot tell a lost ack from one that waits 20 minutes for a reply, and then for rides. In a backlog, 410 was what lost most acks.

## What was next
1. A payer asks for a receipt, hears that the certificate is missing, and then shows it. With the receipt that is four crossings of the cut.
2. Checks, checkpoints and sale links go into the jam when their deferrals run out. Checks and checkpoints took a tenth or more of the cut in valley 70.
3. The scale of backlogs ends at 58 s. On `real-day-spread` one relay held 5,700 pieces, and its neighbours 1,100 at most.

[650](650-a-batch-for-each-late-payment.md) made the first cheap, and [652](652-checkpoints-in-a-jam.md) and [651](651-the-scale-of-backlogs.md) mended checkpoints and the scale. Checks and links still go into a jam.

## After 650 to 655, with 412 and 413 back
`231634d5` ran against `9476575b` on `harrow draw --day DAY --seed 72`, with a later end and stand-in signatures, one run each. Nothing was tuned on that valley.
Each pair is the hour at which the last payment had ended, and the last text was acknowledged. The aim is 12 hours after the last request.

| day | aim | before | now |
|---|--:|---|---|
| `market-hour` | 13 | 15.1, 16.0 | 9.7, 11.4 |
| The same in valley 73 | 13 | 15.4, 17.7 | 8.9, 10.4 |
| `market-day` | 36 | 21.3, 24.3 | 19.2, 24.3 |
| `real-day`, which stops at hour 36 | 36 | 67 payments and 229 texts had not ended | **4 payments and 774 texts had not ended** |
| `real-day-forked` | 36 | 45.3, 65.1 | 33.0, **40.2** |
| `market-day-double` | 36 | not played | **40.6, 42.4** |
| `market-day-storm` | 36 | Stopped at hour 48, with 15,057 payments overdue | **61.6, 61.5** |

`check_run.py` passes on each of today's runs but `real-day`, which is not clean at hour 36 in this valley, before or after.

`real-day` in valley 6 is clean, and **its slowest payments are no faster.** Their p99 with seeds 2, 3 and 4 was 13,073, 19,068 and 9,218 s before. With three hours' gathering it was 19,687, 20,417 and 13,683, and with the one hour that was kept 20,636 for seed 2.
That is worse each time. But the rush's luck differs between builds: from one state at hour 13, the trial of these changes gave 7,192 for 7,243.
The slowest that were traced waited three hours for neighbours, and then two to seven for a question's turn among the texts. Refusals waited for a refresh of totals.

## What is left
- **It is still not shown that airtime cannot suffice.** On the doubled day's eight most backlogged relays, 63% was first copies, 15% acks, 14% a hop's repeats and 7% twins. Three trials against those gained nothing (650).
- Each late payment still costs a question and a receipt, and on that day a reissue held only about four payments. A till could ask the ward for a listing in place of waiting for each payer's question.
- A trial that also kept slots at most 80 minutes apart after the close, and deferred checks four times as long, had 1,680 overdue at hour 36 on valley 71's doubled day, against 5,355. It had an earlier base too, so which of those gained is not known.
- A batch still holds about 22 orders. Nothing was tried for that.
- Valley 72's storm was not traced.
