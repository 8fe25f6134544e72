# 170. A plain market day collapsed in a valley whose market hears only three relays well
**State:** partly fixed. That day is now carried, but a dry relay still acks seals that it will drop.

## How it showed
A tester of the promises drew a new day, `harrow draw S --day market-day --seed 12101`, and played it in `harrow sim`. It has no fault. After the rush the valley fell behind, from noon it
carried about 500 payments an hour where it had carried 4,600, and 6,499 of the 25,000 had not ended after 36 hours. No payment was undone or made twice.

Four more days were drawn, with seeds 12201 to 12204, and played to noon without the fix. None was behind, and payments' p99 was 149 to 272 s.

## Cause
Every message of the ledger and every relay's frame was logged. Only r31, r32 and r33 reach this market well, and all three are also witnesses of its largest ward. Steady trade takes four fifths
of their airtime or more, so the rush can leave them dry. Most seals from the east come in by r32.

A relay sent its seals oldest first, and kept each for half an hour. So once r32 had a queue, each seal left it ten to thirty minutes late. By then the clerk had sent the batch again, and had either
had another seal or stopped listening, so the seal was tried four times. Each batch that was sent again crossed the valley, and brought one more seal for the same queue. From 09:00 to 10:00, r32 sent for 35.5 s:

| | seconds |
|---|--:|
| The first try of a seal or a certificate that was still wanted | 2.8 |
| Further tries of those | 7.0 |
| Seals and certificates of batches that had been called out already | 12.4 |
| Acks, with nothing else in the frame | 13.2 |

The relays stayed dry, so clerks kept their batches 21 s apart, and about half of those sendings were repeats. That is less than trade needs. Payers then gave up on their clerks and ordered again in other batches,
or went home, and the wards answered them with whole certificates. Just after noon only 38% of the orders in new batches had not been sent before.

A second fault wasted about a tenth of the three relays before the rush. A relay that hears a certificate called out drops its copies of the seal, which it knew by their first four bytes. In the first four wards
two of those bits say who voted. So when a tour had forked, the other branch's seal was not dropped, and was offered four times to a clerk that no longer listened.

Both faults are in c985e28 too, and it falls behind on this day with two of the four seeds that were tried. The build before the fix was further behind in all four pairs. No change that would explain that was found,
and in the one pair that was compared the three relays sent as much before the rush.

## Fix
- While a market is on, a relay in its earshot sends the wards' answers to it newest first, and drops one after two minutes, when its clerk has taken the batch for lost (`relay/market.rs`).
  What a dry relay does send is then still wanted, and its queue ends with the overload. Relays further off, and all on a narrow band, do as before.
- A seal is known by the 30 bits that name its ward and its batch (`relay/spent.rs`).

Each figure is the payments that had not reached their payee when the run was stopped, in one run. About 50 are on their way at any moment of a good day. The first two columns of the first five rows are the tester's,
and also count some 360 payments that their payers could not afford.

| scenario, and `harrow sim --seed` | stopped at | c985e28 | before | after |
|---|---|--:|--:|--:|
| The day above, its own seed | 11:00 | 416 | 4,422 | 35 |
| The same, 8 | 11:00 | 2,927 | 5,357 | 55 |
| The same, 10 | 11:00 | 1,377 | 2,189 | 50 |
| The same, 9 | 11:00 | 418 | 1,144 | not run |
| The same, 7 | 11:00 | | 405 | not run |
| `market-day-outage`, its own seed | 12:00 | | 64 | **919** |
| The same, 2 | 11:00 | | 78 | **647** |
| The same, 3 | 11:00 | | 576 | 81 |
| `market-day-storm`, its own seed | 12:00 | | 2,670 | **2,832** |
| `market-day-one-channel`, its own seed, where only the second rule applies | 12:00 | | 1,562 | **2,279** |

The outage either keeps up or falls 600 to 900 behind, with the fix or without, and its busiest relays are then the far ward's. Three pairs cannot show whether the fix makes that likelier.
With seed 2, trial builds with one rule each left 115 and 102.
The outage, the storm and one channel were not played to their end.

Played to its end, the day above kept every promise, and payments' p99 was 747 s.
So did the usual `market-day` and its restarted form, with 182 and 492 s. The slowest payment of each took nearly five hours, which was not traced.
These builds did not yet have the last changes for [58](58-jams.md).

## Tried and dropped
The first five were stopped at 10:30 on the day above, and applied at every relay. The figures are as in the table, and luck is large.
- **Newest first alone,** with the half hour and without the second rule: 665 and 2,339.
- **Oldest first, kept for a minute:** 91, 1,078, 90 and 179.
- **Newest first, kept for five minutes:** 116, 111, 113 and 1,498.
- **Seals before certificates** as well: 111 and 111, so no gain.
- **A dry relay with a queue takes no batch from a clerk,** with newest first and two minutes: 122 and 64, against 104 and 79 on two other seeds without it.
- **The fix at every relay and on every band.** It carried the day above, but at noon the storm had 3,640 left, the outage 891 and one channel 4,312. A seal that is dropped far from the market has not yet
  reached the bottleneck, and may have cost a dry ward a tour.

## Tests
`a_dry_relay_gives_a_market_the_answers_that_are_still_awaited…` and `they_also_stop_offering_a_seal_of_the_same_batch…`, in `crates/mesh/tests/mesh/market.rs`, fail without the fix.
`every_seal_of_a_batch_begins_with_the_same_30_bits…`, in `crates/ledger/tests/stories/market_cheats.rs`, holds the ledger's format to what the mesh assumes.

## Cost
No format has changed. A seal, or any other answer of a ward, that would have reached a market after more than two minutes in the last relay is now lost, and is asked for again.

## What is left
A dry relay still takes and acks every seal that it is named for, since a sender that hears no ack takes it for dead. In the trials that was a quarter to a half of r32's airtime after the rush. Its price is
also the same however long its queue of payments is. `dry_relays_beside_a_market_take_no_answer_that_they_will_drop` is expected to fail.
So such a valley has little to spare, and a plain day in one may still fall behind. The tester's `market-day-outage` with seed 12101 left 9,901 payments before the fix, and was not played again.
Another relay in earshot of the market should help, which was not tried.

## How common it was
These are runs to noon, with the same scenario on both versions, before this fix. A run counts as jammed if over 200 affordable payments were unpaid then. Every other run had under 80.

| | `c985e28` | `d667ffef` |
|---|--:|--:|
| The day drawn with seed 12101, on 48 seeds of the simulator | 30 jammed | 35 jammed |
| 48 other days, drawn with seeds 13001 to 13048 | 3 jammed | 2 jammed |

Both differences are within luck, so nothing shows that an earlier fix brought this bug.

## The fix on more seeds
These are the affordable payments unpaid at noon, as a mean over seeds of the simulator, just before the fix and just after it. Only the first row's difference is clearly more than luck.

| day | seeds | before | after |
|---|--:|--:|--:|
| The day drawn with seed 12101 | 8 | 4,866 | 234 |
| A rough day | 3 | 316 | 62 |
| Three relays off | 6 | 156 | 314 |
| The same in the second valley | 6 | 894 | 1,004 |
| The storm | 5 | 2,790 | 2,886 |
| One channel | 4 | 2,004 | 1,741 |

On the first of those days, two of the eight runs were still behind at noon, by 354 and 1,112 payments.
At `e034d8dd` the reference day with three relays off was played to its end once. It left 6 payments and 1,375 texts, where earlier runs had been clean. The fix is kept, since it spares a day with no fault a far worse jam.
