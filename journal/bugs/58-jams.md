# 58. A bad market day took two days to clear, and had not cleared after five when ordinary days followed
**State:** partly fixed. Every backlog that was played to its end drained, but a storm, an outage or `market-hour` still outlasts its scenario.

## How it showed
`market-day-storm` and four ordinary days left 6,543 texts at hour 132. `market-hour` cleared at hour 41, 57 and over 72 in three valleys.

## Cause
Bugs 17, [55](55-slow-summaries.md), [56](56-backlogs.md) and [57](57-unused-reserve.md), and then retries. A sender judged the queues by the relays in its earshot, which can be idle
while those in the middle of the valley have hours waiting. With 55 mended, payers' questions after receipts still took 38% of the eight busiest relays in hours 12 to 18 of `market-hour`, and 99% of
those asked then had been asked before. On the storm's afternoon, a third or more of the certificates that payers sent to payees starved among the payments, and were dropped on the way.

## Fix
- [Word of a jam](../../docs/mesh.md#jams) reaches the whole valley. Retries and upkeep wait for it to clear, each for a bounded time.
- A relay that is short of airtime sends texts only in full frames.
- A certificate or a receipt that starves among the payments goes on as a text. A probe that starves is dropped.

The other retried questions of the ledger, the post and the audit were read for faults like 55's, and each accepts a late answer. `AskSummary` and the audit's questions still differ
from one try to the next, so no queue merges them. The first waits out a jam unless a payment needs it, and the second is tried twelve times at most.

Tried and dropped:
- **More acks for a jammed relay's frames.** Only about one in six of a hop's repeats follows a lost ack, and `market-hour` ended no sooner. That also bounds what a short probe for a lost ack could save.
- **Calling it a jam when a piece has waited 20 minutes.** Four of 40 `hamlet-rush` seeds were then not clean, against one.

Not built: batches for what is finished from home, and airtime that is kept through a restart. A restored disk understates what was sent, so no record on it can prove that.

## Tests
`crates/mesh/tests/mesh/backlogs.rs`, `crates/ledger/tests/stories/jams.rs`, the two on jams in `crates/post/tests/stories.rs`, and `an_overload_drains_within_two_days` in `crates/sim/tests/runs.rs`.
The frame that `the_format_does_not_change_by_accident` pins has changed.

These are single runs in `harrow sim`, on builds from the middle of this round. Luck is large. Hours count from the run's start, and were read every six.

| scenario | at c985e28 | now |
|---|---|---|
| The storm and four ordinary days, seed 1 | 6,543 texts left at hour 132 | Market day had cleared by hour 78, in two runs. One was played to the end, and kept every promise |
| The same, seed 2 | | Market day had cleared by hour 54, in two runs. Neither was played to the end |
| `market-hour` | Clear at hour 57 | Every payment had ended by hour 18, in four runs. With 55 alone it was hour 36 |
| `market-day` | Every promise kept | The same, in two runs. Payments took 65 s at the median and 385 s at p99 in the first, and 62 and 192 in the later, against 63 and 262 |
| `market-day --rough` | Every promise kept | The same, with 686 handsets not settled at hour 36 |
| `market-day-storm` alone | Clear at hour 62 | 4,489 texts and 3,818 payments were left at hour 36, counting some hundreds that went with their disks. It was not played further |
| `market-day-one-channel --seed 901` | 102 texts left at hour 36 | 45 with these fixes alone, and 4,329 without word of jams. With others of this round's fixes too, 2,089 to 4,126 texts and up to 396 payments: that was not traced |
| `market-day-outage` | 2,034 texts left at hour 36 | 16 left, with every queue empty. It was 123, and 1,307 not acknowledged, before errands counted towards a jam and starved probes were dropped |
| `hamlet-rush` | 2 of 20 seeds not clean | 1 of 40, and none of the first 20. Other builds had 1 to 4 of 40, some among the first 20 |

## Cost
A relay's frame has one more bit, and up to 13 during a jam, so the frame format has changed. While a jam lasts, a text that is truly lost between villages is asked after only every 8 hours, and
a receipt every 12. A member who poses as a relay can claim a jam, and so impose those waits on the whole valley.

## What is left
At `ab0efe1`, `tests/ordeal` passes with seed 1, and leaves 81 and 92 payments with seeds 2 and 3. That is worse than `c985e28`, which left none. Seed 3 passed at `89fd9d6`, before the two phases of bug 2,
so look there first. `hamlet-rush` is clean for 19 of seeds 1 to 20: seed 5 leaves one acknowledgement. The README has the full-size days.

When there is more to carry than the relays' budget allows, it takes as long as it takes. A stormy market clears in two to three days while ordinary days go on, `market-day-outage` in a little over
36 hours, and `market-hour` in 12 to 18 hours. Nothing is lost meanwhile. A steward should bring dead relays back, and ask members not to key a pending payment in again.
`an_overload_drains_in_the_six_hours_that_a_scenario_allows` in `crates/sim/tests/runs.rs` is expected to fail.

The doubled day, other valleys, and `market-hour` as 1,000 processes were not played. The one run of `tests/ordeal --seed 2`, on a machine at twice its capacity, failed with 107 payments and 145 texts open.

In a small valley whose one ward is kept busy by payments, a text that was lost in a power cut is not asked after until the relays have come to rest. So `tests/ordeal --seed 2` can still miss its six hours. Its
likeness in `harrow sim` (`harrow draw S --seed 2 --relays 20 --members 40 --minutes 90 --payments 400 --texts 300 --faults 60`) misses them too, as it did before.

**Word of a jam that never ends keeps a stale balance stale.** A replacement handset learns of takings that went to the lost one by asking for summaries ([33](33-stale-balances.md)). It does not ask during a jam, and that wait has
no limit (`purse/lookout.rs`). So while a jam lasts, true or claimed, it shows too low a balance and calls it checked. The money is safe, and in the test the balance is right a day after the jam. The wait needs a bound, as the others have.
A steward should have a lost handset switched off if it turns up. `a_replacement_learns_of_such_a_taking_though_word_of_a_jam_never_ends` in `crates/ledger/tests/stories/lost_handsets.rs` is expected to fail.

## Review
A second reader found the stale balance above. The rest is from reading, and was not run.
- Word of a jam cannot keep itself alive by going round. Each telling adds a step to its age, and the 32nd step ends it, so it is gone about 48 minutes after the last claim.
- One frame in a relay's name every 45 minutes or so renews it, and a poser's share does not limit that. `docs/threats.md` did not say so, and now does.
- Shared fences wait without limit, which costs only airtime: orders stay marked until one of them is settled.
- The pinned frame is still compared byte for byte. It holds no word of a jam, so that field's encoding is not pinned.
