# Money before upkeep

**Problem.** On a failing day the relays send at their limit all night. A study of `real-day-failure` 17 put a quarter to a third of the busiest relays' airtime down to checks and totals,
while the question that tells a till of a late payment took ten hours. It did not say which messages those were, or why there were so many.

Every figure is one run with stand-in signatures unless it says otherwise. A probe labelled each parcel with its message at its source, and shared each relay's frame among its pieces by their bytes.

## What the upkeep is

`real-day-failure` 17 at `ffb7a41b`, from 14:00 to 18:00. The relays sent for about 6,600 s in all.

| message | relay s | why |
|---|--:|---|
| Totals on their way to the ward that asked, and to its other seats | 298 | The same lines crossed the valley two or three times for each ward |
| Totals going round their five signers | 242 | Three frames at each step, among dry relays |
| Questions for totals, and challenges | 64 | |
| Checks: questions, drafts and answers | 133, 212, 128 | 201 members had a refusal to ask about. Each asked about four times, was answered from totals that were too old, and was so again every hour |
| Histories | 96 | |
| Comparisons of logs, and drafts of checkpoints | 45 | |
| A checkpoint's totals, copied by one seat that lagged | 46 by 15:00, and not done | 11% of the busiest relays' airtime in that hour |

**It is nearly all for refusals.** A refusal for want of funds needs totals from after the request, and none are made during a market. Word of the market dies everywhere within a minute, so all six wards then refresh at once.
The lines have to cross once. They crossed more often for three reasons, none of which was load:

1. Two seats of a ward each had a challenge going round within five seconds, and both went on to ask. Four wards of six did so.
2. The seat that asks broadcasts each answer once, in three frames with no ack. A seat that missed one waited ten minutes, and made a refresh of its own. Each copy was another record, which every seat then fetched.
3. A refresh took the number of the handset's try, which had run up while the market traded. The eighth leaves two seats out of the challenge, and those made their own too.

**In the market itself,** four payers who had missed their own certificates read their history. Every retry went to all seven seats, most copies died in the queues, and the four cost 217 s: 15% of the busiest relays from 10:00 to 11:00.

## What was changed

| change | its own gain |
|---|---|
| A seat that lacks a peer's totals compares logs with that peer, for as long as the peer may be asking | Upkeep of 705 s for 1,012, and 1,835 texts undelivered at 16:00 for 2,257. That is `real-day` 17 with only its last hour of trade, forked at the close |
| Of challenges that go round together the lowest seat's wins, as in a ring's leader election. The first challenge after a market is a first try | Stories only |
| Lines go round the signers as bare names, and each fills them in from its books | A line takes 13 bits for about 100, so a draft of 30 is one frame for three. Counted, and not timed |
| In a jam a left-over refusal asks for fresh totals at once, and waits in the seat's queue until they are there | Stories only: three refusals take three questions and one draft |
| In a jam a checkpoint waits 12 hours. That replaces one try an hour | Stories only |
| Among queueing relays a question for the history goes to three seats at most | 87 s for 164 in the half hour after those four began, forked just before |

The machine was too full to fork each of the rest from one morning. They were played together:

| whole days, three lucks | relay ms a payment | payments' p99, s | texts' p90 while trading, s | texts left |
|---|---|---|---|---|
| `market-day` 17, before | 359, 359, 347 | 107, 104, 106 | 5,829, 5,653, 5,582 | 0 |
| After | 330, 335, 337 | 107, 104, 106 | 5,672, 5,627, 5,522 | 0 |
| `real-day-failure` 17, before | 594, 528, 753 | 15,020, 10,678, 48,019 | 29,335, 25,677, 35,942 | 3,282, 2,576, 8,449 |
| After | 557, 540, 645 | 14,443, 12,817, 42,597 | 27,335, 25,679, 29,592 | 2,500, 2,144, 4,603 |
| `real-day-failure` 18, before | 416, 423, 537 | 4,714, 8,108, 14,001 | 15,036, 16,121, 20,647 | 0 |
| After | 388, 401, 484 | 4,714, 7,862, 13,297 | 13,608, 13,912, 17,695 | 0 |
| `market-day-storm` 17, before | 752, 824, 915 | 17,440, 29,692, 28,646 | 21,170, 22,191, 25,810 | 0, 12, 1 |
| After | 694, 643, 664 | 12,597, 11,915, 16,403 | 16,563, 14,640, 17,781 | 0 |

A payment costs less in eleven pairs of twelve. The last refusal of `market-day` came up to an hour later.
These days were played before a question for the history could be answered for three seats at once, which now does most of the last change's work.

**Valley 17's failing day still leaves thousands of texts 12 hours after the last was written.** From 17:00 to 18:00, before these changes, upkeep was a fifth of its busiest relays' airtime, and so were hop acks. No cut in upkeep alone would be enough.

## What failed

**Long totals as texts.** A piece crossed the valley for about half the airtime, but took up to two hours. The seats asked again meanwhile, so upkeep was 1,518 s for 705, and 3,584 texts were undelivered at 18:30 for 2,601.
To put upkeep later in the queue makes it dearer, unless its asker also waits longer, and then a refusal takes all night.

**Three quarters of the texts' share for the ledger, on every band.** That is the fifth patch below, with a floor of a quarter for the post. It changes the morning's luck, and did not win.
On top of the changes above, the p99s were 15,292, 18,128 and 5,305 s on the failing day of valley 17, 8,659, 12,502 and 7,418 s in valley 18, and 10,955, 18,239 and 4,792 s in the storm. Five of those nine are worse than without it.
Three lucks cannot rule out a gain: forks from one afternoon could. The commit is *Give the ledger three quarters of the texts' share on every band*. So the order of a relay's queue is as it was.

**A first try for each new question.** A liar who widens every ceiling makes the handset ask anew each time, so no try ever left it out. `a_balance_is_checked_though_a_liar_widens_every_draft` caught that.

**Twenty minutes' wait for a question that is alone in the queue.** `in_a_jam_a_payment_that_waits_for_a_check…` caught that. Both were mended after the days above were played.

**No refresh in a jam of the ledger's,** which is the fourth patch below with a bound. It was built and not taken. In this run there was no word of such a jam by 18:00, though hundreds of payments were overdue, so it would have done nothing.
Word of a jam of texts is on all evening even on a plain day, so to wait for that would hold every refusal until morning.

## The 2% since 0.6.0

[That cost](cost-of-nothing-lost.md) was about 200 s to the close of `market-day`.

- **It is the question before a first text (824).** By 07:30 in valley 17, 1,660 handsets had asked 1,983 times. The questions took 43 s and the answers 184, without their hop acks.
  Each is asked once after a start, and the simulator starts every handset at midnight. None is asked while a market is on, and the busiest relays then spend a seventh of their budget.
  It was not won back. No way was found to ask less that does not take a text on a handset which may have been replaced.
- **The longer totals (802) cost nothing until a seat copies them,** and on the failing day nine pages were copied before the close. After it, a seat that a checkpoint had left behind had to copy them all. That is what the checkpoint's deferral is for.

## The earlier trials

These were made at `616856e3`, as switches forked from a saved state. Luck alone gave 484, 723 and 2,308 unpaid at 11:00 in valley 17, so only large differences count. *Real 17* is `real-day-failure` 17 with real signatures.

| patch | what it did |
|---|---|
| 1. In a market, every batch and answer has a short life at a relay | Real 17 from 11:00: 668 unpaid at 15:00, for 969 |
| 2. A handset on the road home from strained relays sends no order | 697. From 09:00 and alone it did harm: 1,521 unpaid at 11:00 |
| 3. An answer is not chased along the road | Within luck. With 1 and 2, 582 |
| 5. The ledger's pieces always pass the post's | From 15:00, a p99 of 52,065 s for 63,586. The texts of trading hours had a p90 of 60,844 s for 44,282 |
| 4. No checks or totals in a jam of the ledger's | With 5, a p99 of 44,117 s |
| All five, from 09:00 | 25,449 s, and 3,258 texts left for 10,734. Four took the storm from 21,096 s to 12,931 |

They did not help a mild jam: with 1, 2, 3 and 5, valley 17's second luck had 1,293 unpaid at 11:00 for 723. A plain day was the same. 4 and 5 had no bound, and broke six tests. 1 to 3 were not played again here.

| trial that failed | result | base |
|---|---|---|
| Slots for late payments at most 40 minutes apart | 2,722 unpaid at 11:00 | 484 to 2,308 |
| No hold in the square; chains behind a queue | 1,797; 3,499 | The same |
| Gathering for up to 15 minutes behind a queue | 1,351 | The same |
| No ceiling on the interval's growth | 4.7% unpaid at 11:00 | 3.1% |
| Twice the interval | 1,520 overdue at 10:30 in valley 18 | 472 |
| Half the interval, on `market-day` | p50 38 s, p99 132 s | 44 s, 105 s |
| Prices capped at two steps of shortage | 2,744 overdue at 10:30 | 513 and 1,118 |
| Short slots after the close | The storm's p99 was 21,100 s | 21,096 s |
| A payer's first question is urgent; a till does not gather for an hour | 19,157 s; 19,633 s | The same |
| A lone ack waits for a full frame's airtime | 11,873 texts left at 23:00 | 11,747 |
| Handsets send to a deep queue in shared slots | 635 texts left | 659 |
| No detours for a backlog's price | 1,316 texts left | 659 |
