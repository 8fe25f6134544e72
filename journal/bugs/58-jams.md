# 58. A bad market day took two days to clear, and had not cleared after five when ordinary days followed
**State:** partly fixed. Every backlog that was played to its end drained, but a storm, an outage or `market-hour` still outlasts its scenario.

## How it showed
`market-day-storm` and four ordinary days left 6,543 texts at hour 132. `market-hour` cleared at hour 41, 57 and over 72 in three valleys.

## Cause
Bugs 17, [55](55-slow-summaries.md), [56](56-backlogs.md) and [57](57-unused-reserve.md), and then retries. A sender judged the queues by the relays in its earshot, which can be idle
while those in the middle of the valley have hours waiting. With 55 mended, payers' questions after receipts still took 38% of the eight busiest relays in hours 12 to 18 of `market-hour`, and 99% of
those asked then had been asked before. On the storm's afternoon, a third or more of the certificates that payers sent to payees starved among the payments, and were dropped on the way.

## Fix
- [Word of a jam](../../docs/congestion.md#jams) reaches the whole valley. Retries and upkeep wait for it to clear, each for a bounded time.
- A relay that is short of airtime sends texts only in full frames.
- A certificate or a receipt that starves among the payments goes on as a text. A probe that starves is dropped.

The other retried questions of the ledger, the post and the audit were read for faults like 55's, and each accepts a late answer. `AskSummary` and the audit's questions still differ
from one try to the next, so no queue merges them. The first waits out a jam unless a payment needs it, and the second is tried twelve times at most.

Tried and dropped:
- **More acks for a jammed relay's frames.** Only about one in six of a hop's repeats follows a lost ack, and `market-hour` ended no sooner. That also bounds what a short probe for a lost ack could save.
- **Calling it a jam when a piece has waited 20 minutes.** Four of 40 `hamlet-rush` seeds were then not clean, against one.

Not built: airtime that is kept through a restart. A restored disk understates what was sent, so no record on it can prove that.

## Tests
`crates/mesh/tests/mesh/backlogs.rs`, `crates/ledger/tests/stories/jams.rs`, the two on jams in `crates/post/tests/stories.rs`, and `an_overload_drains_within_two_days` in `crates/sim/tests/runs.rs`.
The frame that `the_format_does_not_change_by_accident` pins has changed.

These are single runs in `harrow sim`, on builds from the middle of this work. Luck is large. Hours count from the run's start, and were read every six.

| scenario | at c985e28 | now |
|---|---|---|
| The storm and four ordinary days, seed 1 | 6,543 texts left at hour 132 | Market day had cleared by hour 78, in two runs. One was played to the end, and kept every promise |
| The same, seed 2 | | Market day had cleared by hour 54, in two runs. Neither was played to the end |
| `market-hour` | Clear at hour 57 | Every payment had ended by hour 18, in four runs. With 55 alone it was hour 36 |
| `market-day` | Every promise kept | The same, in two runs. Payments took 65 s at the median and 385 s at p99 in the first, and 62 and 192 in the later, against 63 and 262 |
| `market-day --rough` | Every promise kept | The same, with 686 handsets not settled at hour 36 |
| `market-day-storm` alone | Clear at hour 62 | 4,489 texts and 3,818 payments were left at hour 36, counting some hundreds that went with their disks. It was not played further |
| `market-day-one-channel --seed 901` | 102 texts left at hour 36 | 45 with these fixes alone, and 4,329 without word of jams. With the other fixes of that time too, 2,089 to 4,126 texts and up to 396 payments: that was not traced |
| `market-day-outage` | 2,034 texts left at hour 36 | 16 left, with every queue empty. It was 123, and 1,307 not acknowledged, before errands counted towards a jam and starved probes were dropped |
| `hamlet-rush` | 2 of 20 seeds not clean | 1 of 40, and none of the first 20. Other builds had 1 to 4 of 40, some among the first 20 |

## Cost
A relay's frame has one more bit, and up to 13 during a jam, so the frame format has changed. While a jam lasts, a text that is truly lost between villages is asked after only every 8 hours, and
a receipt every 12. A member who poses as a relay can claim a jam, and so impose those waits on the whole valley.

## On full-size days
The relays with the longest queues send for 81 to 92% of their budget from an hour after the close, so they do not idle, and checks and summaries take a few percent of it. Following each message showed bugs
[82](82-wandering-handsets.md) and [83](83-a-village-taken-for-a-market.md), and led to two more rules, whose stories are in `crates/ledger/tests/stories/{jams,sale_links}.rs`:
- A missing sale link waits out a jam, for about a day at most, and meanwhile the till says that it cannot tell. A restart of the payer does not begin that day again. Links had gone into the jam after 90 minutes, and some were sent again after 30 s.
- In a jam, a payment that has waited ten minutes goes with its neighbours' at its spot's appointment, up to half an hour later at each try. In one doubled day played both ways, that halved the night's tours and left 1,738 payments for 2,119.

Each pair is the payments unpaid and the texts undelivered at hour 36, in one run. The runs of a row differ in `harrow sim --seed`. *After* has other fixes of the same weeks too, so the gain is not all from these.

| scenario | at 2c74402 | after |
|---|---|---|
| `market-day`, in four valleys | None | None |
| `market-day --rough`, in two | None. Payments' p99 was 4,182 and 52,183 s, and 969 in the second valley | None. It was 1,260, 1,470 and 45,464 s, and 938 |
| `market-day-outage` | 0, 2,366; 0, 57; 290, 5,522 | None, in five runs |
| The same in the second valley | 0, 4,083; 66, 4,329; 134, 4,785 | **0, 3,098; 0, 3,422; 127, 3,990; 1, 2,993** |
| `market-day-double` | 3,197, 10,875 | **2,365, 3,838** |
| `market-hour` | Every payment had ended by hour 16 | By hour 18, read every six hours |
| The storm and four ordinary days, seeds 1 and 2 | | Every promise kept. Market day had cleared by hours 60 and 54, and less of it was left at each reading |

Tried and dropped:
- **Routing by how long a backlog is,** and going round a relay that has hours waiting. Queues evened out, but the outage in the first valley left more, and in the second about as much.
- **Three quarters of a backlogged relay for the ledger** on eight channels. The doubled day left 2,119 payments for 2,373, but 13,920 texts for 7,177. It is kept for a [narrow band](69-one-channel.md).

Following each piece through the one relay that the outage leaves in a village of the second valley showed [113](113-copies-of-what-has-arrived.md), and one more waste. That relay's remaining links are faint,
and repeats and slower frames took about a third of its airtime. A relay with a backlog now has a crowd echo such a frame to its near relay, which acks it as on any hop (`mesh/src/route/leap.rs`).
`a_crowd_helps_a_backlogged_relay_over_a_faint_link` in `crates/mesh/tests/mesh/echo.rs` tests it. It draws on what residents give to texts' echoes, and handsets' airtime on that day was no higher.

*Now* has that rule, 113 and [114](114-batches-over-a-frame.md), and other fixes made since 7b2ac43. Some were trial builds: the first run of the second valley and of the storm lacked 114, and in the second valley's third and fourth, payers waited longer to ask again, which did not help.

| scenario | at 7b2ac43 | now |
|---|---|---|
| `market-day` | None | None, and settled, in two runs. Payments' p99 was 190 and 467 s, and texts' p90 7,811 and 8,068 s |
| `market-day-outage` | None, but not settled | None, and settled |
| The same in the second valley | 0, 2,925 | 0, 0; **0, 1,165; 0, 1,044; 0, 1,492; 0, 367** |
| `market-day-storm` | 1,676, 3,321 | **233, 248; 186, 134** |
| `market-day-double` | 1,213, 3,540 | **2,384, 3,903 in a trial build without 114; 649, 2,298; 602, 2,093 with seed 901** |

## The two slowest days, piece by piece
Both were played at `9069c472` with every piece logged, and then again with a later end, only to see when they clear. Neither hangs.

**`market-day-outage --seed 2 --valley 6`** has 1,825 texts left at hour 36. The last is acknowledged at hour 40.8, and every promise is then kept.
The two dead witnesses were two of the five relays of village v20, and 1,806 of those texts are from or to that village or the three beyond it. Their way is by r58, r61, r62 and r64.

- No airtime lies idle there. From hour 14 to 36 those four sent for 2,878 s, which is 91% of their budget. The reserve for payments is 7% of it.
- They needed 468 s more, or 16%, to finish. At hour 36 they held 2,953 of the 3,060 pieces in all the relays' queues, and r61 alone held 1,996.
- Of the 2,878 s, 61% was first copies, 18% repeats after a lost frame or ack, 12% copies of what had arrived, and 8% frames with no piece in them, such as lone acks.

The trials below are one run each, and are the same as the first row up to hour 14. An *oracle* gives the relays knowledge that no radio could, for nothing, and so shows about the most that a rule could gain. None was kept.

| from hour 14 | texts not stored at hour 36 | not acknowledged | last ack, at hour |
|---|--:|--:|--:|
| As it is | 1,825 | 3,848 | 40.8 |
| Nudges wait out a jam, since the answer to each is a whole certificate | 2,026 | 4,013 | 41.6 |
| An oracle drops every copy of what has arrived | 892 | 2,344 | |
| That, and nudges wait | 331 | 927 | |
| Relays in earshot are priced by their true queues, which an oracle tells | 259 | 1,422 | 39.6 |
| All three | 50 | 59 | |

With the first oracle, 2 to 8 texts never came, probably because it also drops a text that its reader asks for again. So the day is not clean even with both oracles.
The second gains most. A relay with ten hours waiting reports the same scarcity as one with twenty minutes, so r61 goes on drawing pieces. A longer scale needs another frame format, and those that were tried before did not help.

**`market-day --rough --seed 14 --valley 21`** has its last payment at hour 28.8, and is settled at 42.3. Nearly all of the slowest payments' wait is between the fifth vote and the payee.
Of 26 that were followed, nearly all made three crossings of the jam, of up to seven hours each as a rule: the payer asks for the receipt, the payee says that it has no certificate, and the payer shows it.
To show it unasked would spare two crossings, but 73% of the questions that were answered needed only a receipt, and a certificate is about ten times as long as a question.

Of the 381 balances that are unchecked at hour 36, 378 are in the two wards of over 1,000 members. Checks wait for the jam, which ends at about hour 32, and are then spread over 15 s for each member of the ward, or four to five hours.
For 172 of them no question had been asked since hour 32.

## The two slowest days again
With every parcel logged at `112b4948`, neither day showed an answer that is thrown away for being late. The reminders of [129](129-a-payer-who-never-returns.md#review) play no part: the outage sent one in 36 hours, and the storm none.

**The rough day in valley 21 is not a regression.** With the scenario's seed, c985e28 had a payments' p99 of 73 minutes and left nothing. With `--seed 901` it had 15 hours and left 3,429 texts, where `112b4948` had 17 hours and left none.
In the run that was followed, the square's line does not clear after the rush, so some hundreds of certificates go home undelivered and each makes three crossings of the jam.

**The outage in valley 6 is short of airtime.** Four changes came of it.
- Every relay round the bottleneck reported the same scarcity, though r61 had 4,000 pieces waiting and its neighbours a few hundred. While texts are jammed and no market is on, the upper steps of a backlog are now 17 and 58 s, for 3.6 and 11.5. The frame is the same.
- A relay with a long backlog kept 2.4 s of each hour for payments that did not come. It was made to keep 0.9 s, which starved payments on slow links, and that was undone: [171](171-a-reserve-too-small.md). The figures below are with the smaller reserve.
- The nudges of all seven seats came hours late, and each drew a whole certificate: some 650 in one night. In a jam a handset now shows the same one once in 12 hours.
- A payment that waited for summaries repeated its five questions every 20 minutes, while an answer took hours. In a jam the gap now doubles from half an hour to four.

The first two hold only where the mean village has 60 handsets or more. In a small valley they made `a_text_at_a_small_market_is_not_parked…` fail on 11 seeds of 100, for none. That was not traced.
The last two save messages, but no whole day has shown a gain from them alone.

Each pair is the payments unpaid and the texts undelivered at hour 36, in one run. *After* has some other fixes of the same day too.

| scenario | at `112b4948` | after |
|---|---|---|
| `market-day`, and the same with every handset restarted | not run | None. Payments' p99 was 460 and 341 s |
| `market-day-outage` | not run | None |
| The same in valley 6 | 0, 2,317 | **0, 363** |
| The same with `--seed 901` | 0, 569 | **0, 77** |
| The rough day in valley 21 | 1, 9, and 1,355 balances unchecked | None, and 274 unchecked |
| `market-day-storm` | 733, 571 | **865, 488** |
| The same with `--seed 901` | 554, 826 | **287, 382** |
| `market-day-double` | not run; 775, 1,237 at `f75d13a1` | **197, 149** |
| `market-day-one-channel` | not run; 0, 129 at `f75d13a1` | **0, 40** |

So the outage in valley 6 is still not clean, and the storm was better in only one draw of two. These trials began from the same state at hour 14 of that outage, which left 2,317 texts as it was:

| from hour 14 | texts left |
|---|--:|
| The smaller reserve alone | 1,855 |
| Five small savings: payers and witnesses wait for a jam before they ask again, summaries are asked for seldom, the ledger's twins are dropped whatever their serial, and fewer acks ride on slow frames | 2,814 |
| Those, the smaller reserve and the longer scale | 405 |

Not kept: with those five savings, letting the ledger's short parcels pass its certificates left 686 and 287, and 496 and 869, in two storms that had left 733 and 571, and 554 and 826. A question could then overtake the certificate that it asks after.

**Tests.** In `crates/mesh/tests/mesh/backlogs.rs`, `in_a_jam_a_relay_with_hours_waiting…`. In `crates/ledger/tests/stories/jams.rs`, `in_a_jam_the_late_nudges…` and `in_a_jam_a_payment_that_waits_for_summaries…`.

**Cost.** While there is word of a jam, true or false, a lost answer to a nudge is repeated only after 12 hours,
and a payment whose question for summaries was lost waits up to six hours for the next.

**The storm and four ordinary days** kept every promise at `112b4948`, before these four changes, with seeds 1 and 2. The table has what was left of market day: payments whose payer had not been told, and texts not acknowledged.
It leaves out those that never ended because a disk was wiped.

| hour | 24 | 36 | 48 | 60 | 72 | last ended at |
|---|---|---|---|---|---|---|
| seed 1 | 3,007, 23,230 | 1,410, 5,619 | 722, 2,215 | 145, 170 | 0, 2 | 72.3 |
| seed 2 | 2,478, 21,520 | 1,199, 4,619 | 514, 2,041 | 0, 107 | none | 65.0 |

## In small valleys
At `ab0efe1`, `tests/ordeal` left 81 and 92 payments with seeds 2 and 3. Following each message's airtime in replays of its storms showed bugs [80](80-lone-refusals.md), [81](81-needless-inquiries.md), [84](84-parked-acks.md) and [85](85-routine-scrubs.md), and three smaller faults:
- Behind queues, a payer showed the whole certificate again at each try. It now shows it once, and then asks.
- A payer's wait of up to three hours for a backlog went on after the backlog had cleared. It now ends with it. Both have stories in `crates/ledger/tests/stories/jams.rs`.
- `harrow sim` took the acks of upkeep for business, so whether a finished run stopped early was luck.

Tried and dropped: **merging the batches that wait at a witness.** Each clerk then needs the whole certificate in place of a seal. Those took 29% of the busiest relays in one run, and the backlog cleared no sooner.

The ordeal's runs below are all that were made, on a machine with twice as much work as it has cores. Its deadline is at about 27,850 s.

| build | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| With 80 and most of 81 | not run | 8 texts left | 1 payment left |
| And 84, 85 and the shorter wait | at rest at 21,800 s | 24,472 s | 26,297 s |
| And [five summaries](20-abandoned-payments.md) | 22,165 s | **11 texts and 2 balances left** | 26,608 s |
| And a replacement that reads first only once | 20,719 s | 27,552 s | 23,795 s |
| `a9f2ec3`, on a less busy machine | passed | **3 texts left** | passed |

| in `harrow sim` | before | now |
|---|---|---|
| The ordeal's likeness (`harrow draw S --seed N --relays 20 --members 40 --minutes 90 --payments 400 --texts 300 --faults 60`) | Seed 2 left 50 payments and 57 texts | Seeds 2 to 13 are clean and settled |
| `hamlet-rush`, seeds 1 to 20 | 19 clean, about half settled | 20 clean, 18 settled |
| `hamlet-rush`, seeds 101 to 130 | | 30 clean, 28 settled |
| `hamlet-storm`, seeds 1 to 16 | 12 settled | 16 clean and settled |

Only the second row was played again after the five summaries. The runs that were not settled had balances still to check, or one node at work when time ran out. Before the five summaries, the outside check's
`storm_in_a_ward_that_shares_fences` came to rest after 8.9 hours with seed 1, in one run.

## What is left
The README has the full-size days.

When there is more to carry than the relays' budget allows, it takes as long as it takes. A stormy market clears in two to three days while ordinary days go on, and `market-day-outage` in the second valley
can still have some hundreds of texts at hour 36, behind the one relay that is left in a village. A tenth of what that relay sends has already arrived out of its earshot, often after a lost ack made a handset give it to a second relay.
The doubled day is short of airtime outright: over a third of its busiest relays' night goes on first showings and hop repeats of certificates that were taken home.
A day that ends with all delivered may not be settled. When the jam clears, some 2,000 sale links set out, and then the checks of balances that had waited. In the run that was examined that took six hours, and left one handset waiting to ask again after a dead witness.
`market-hour` clears in 12 to 18 hours. Nothing is lost meanwhile. A steward should bring dead relays back, and ask members not to key a pending payment in again.
`an_overload_drains_in_the_six_hours_that_a_scenario_allows` in `crates/sim/tests/runs.rs` is expected to fail.

As 1,000 processes, at `e0b73fa`, `market-hour` was settled after 25.6 hours with nothing lost, in one run on a machine that did not keep up. Its median payment took 9.3 hours.
[The list of promises](../outside-runs.md#a-thousand-processes) has that run.

In a small valley whose one ward is kept busy by payments, a text that was lost in a power cut is not asked after until the relays have come to rest, and balances are checked only then. So a heavy `hamlet-rush` can end with
balances unchecked ([172](172-an-old-disk-among-busy-relays.md)). [107](107-slow-queues-in-small-valleys.md) has the latest runs of it and of `tests/ordeal`. After a power cut of a whole ward it can take most of an hour to vote again,
since each witness fetches the paper behind every half-done tour. `harrow swarm --growth --seeds 20825` has two such power cuts, on one channel: see [45](45-failing-swarm-seeds.md#what-is-left).

Anyone can claim a jam falsely, and a handset whose own relays are idle hears just the same when there is a real one further off. Only sending would tell the two apart, and that is what the waits are there to prevent.
Neither effect is a wrong answer, and both are bounded. The cure is to find the radio.
- A paid sale whose link was lost stays at "Cannot tell if it is paid" for about a day. It used to be for good if the payer restarted daily: `a_sale_whose_link_waits_out_a_jam…` in `stories/sale_links.rs`.
  `a_false_claim_of_a_jam_does_not_hold_up_a_link` is expected to fail.
- In a large ward, a payer with a backlog makes four payments each half hour. A payer whose last batch came back promptly could skip its appointments, but that would also send lone batches into real jams, and was not tried.
  `a_false_claim_of_a_jam_holds_a_backlogged_payer…` in `stories/jams.rs` is expected to fail.

## Review
A second reader found the stale balance above. The rest is from reading, and was not run.
- Word of a jam cannot keep itself alive by going round. Each telling adds a step to its age, and the 32nd step ends it, so it is gone about 48 minutes after the last claim.
- One frame in a relay's name every 45 minutes or so renews it, and a poser's share does not limit that. `docs/threats.md` did not say so, and now does.
- Shared fences wait without limit, which costs only airtime: orders stay marked until one of them is settled.
- The pinned frame is still compared byte for byte. It holds no word of a jam, so that field's encoding is not pinned.

A later review broke the appointment for payments that are left over in two ways. Both are mended, with stories in `crates/ledger/tests/stories/jams.rs`.
- A marked order never left a home from which a market can be heard while the jam lasted, since each of its two appointments put it off until the other. It now keeps only its spot's.
- An old backup waited half an hour at each number that it had forgotten. A device that is catching up now keeps no appointment.

The echoes for a backlogged relay were only read, and their test fails without them. They are asked for no payment and on no single channel, and they draw on the share that a handset gives to any echo.
