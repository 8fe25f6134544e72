# 69. A market day on one channel leaves payments and thousands of texts waiting at its scenario's end
**State:** partly fixed. The day was clean in [the latest four runs](../one-channel.md#what-mended-it), with little time to spare. A small valley's overload still takes over six hours to drain. What follows is the record of an earlier regression.

## How it showed
`market-day-one-channel --seed 901` left 159 to 396 payments and over 3,000 texts at 36 hours, where c985e28 left none and 102.

## Cause
The day has [next to no margin](../one-channel.md). What the square has no room for is taken home, and there costs the relays many times as much. All night the busiest relays send for 92% of their budget,
and a third of that is repeats of a hop. Since [56](56-backlogs.md) certificates had only half of those relays, and since [32](32-late-links.md) they shared that half with sale links.

More was taken home, too. [54](54-admitted-weaknesses.md) cut the hold at home from five hours to 40 minutes, so some 500 batches were sent from the villages while the market still traded, where c985e28 sent a few dozen.
Their tours and certificates took airtime from the wards and from the relays round the square. The square carried 7% less by 11:00, and its line, which used to be gone by noon, lasted until the close.

## Fix
- While any relay has a jam, a payment that was taken home from a line waits five hours again. With no jam it still waits 40 minutes (`ledger/src/wallet/admission.rs`).
- A sale link that comes late is acknowledged in the stall's next readings, and its payer waits for those. Links and their lone receipts had taken a quarter of the square's airtime.
- A missing link waits out a jam ([58](58-jams.md#on-full-size-days)), and on a narrow band the ledger has three quarters of a backlogged relay.
- [113](113-copies-of-what-has-arrived.md) and [114](114-batches-over-a-frame.md).

Each pair is the payments and the texts left at 36 hours, in one run. The last three rows were trial builds with those rules, but for seed 902.

| build | the scenario's seed | 901 | 902 | 903 |
|---|---|---|---|---|
| c985e28 | 0, 54 | 0, 102 | 0, 1,785 | 0, 966 |
| 2c74402 | 270, 3,819 | 141, 3,225 | 1, 1,562 | 36, 3,179 |
| Links wait, with the rest of 58's rules | 21, 2,055 | 92, 3,528 | 43, 2,841 | 14, 2,038 |
| And the ledger has three quarters | 0, 3,872 | 0, 2,330 | 0, 2,022 | 0, 2,619 |
| 7b2ac43 | 0, 2,876 | | | |
| With 113 and 114 | 0, 2,259 | | | |
| And the hold | 0, 725 | 0, 125 | 0, 151 | |
| And late links in the readings | 0, 89 | 0, 94 | | |

In the last two runs of seed 901, payers also waited up to three hours to ask again during a jam of texts. That was not kept, since it made no difference on `market-day-outage`.
Saying a link only three times in the square was tried, and did not help.

## After 143
Handsets' acks collide on a single channel, and a fix for that was built and undone ([143](143-acks-that-spoil-each-other.md)). Each pair below is the texts not stored at hour 36, and the hour of the last ack, in one run with a later end.
Every run that was played to its end kept every promise. All payments were made by hour 36, except in two runs of the last row.

| build | the scenario's seed | 901 | the second valley | 902 | 903 |
|---|---|---|---|---|---|
| `9069c472` | 99, 39.2 | 65, 38.5 | 110, 38.7 | 88, not played further | 151, not played further |
| With 143 | 30, 37.2 | 0, 36.0 | 124, 38.2 | 219, 41.0 | 1,319, 42.9 |
| Without 143, and from hour 14 every receipt from a village travels as a text | 4, 37.0 | 14, 37.2 | 50, 37.2 | | |
| With 143, and that rule all day | 6,186, 45.4 | 7,792, 46.2 | 2,346, 43.4 | | |

The last two rows are trials, and were not kept. After the close the rule helped in all three runs, but made none clean. Applied all day it did great harm, which was not traced.
A rule for the receipts of late links alone has not been tried.

## Tests
`one_who_goes_home_from_a_line_lets_the_market_finish…` in `crates/ledger/tests/stories/narrow_band.rs`, `on_one_channel_a_late_link_is_acknowledged…` in `sale_links.rs` beside it, and
`on_one_channel_certificates_get_three_quarters…` in `crates/mesh/tests/mesh/backlogs.rs`. A whole market day is too long for CI, and `scripts/bench` plays it.

## Cost
One who goes home with a payment unmade waits five hours, but fewer do: the payments' p90 went from 18,518 s to 3,956 s. A member who forges both a line and word of a jam can impose that wait, until an hour after they stop.
While both wait on a narrow band, texts have a quarter of a relay and not half. A link that is missed twice in the square is said again after four minutes, and one that is taken home waits for the jam to clear, or for about a day.

## What is left
About one text in a thousand, and on the worst day that was played one in 75, can still be waiting at noon on the day after a full market. In the run that was examined, the queues of texts had gone by hour 32. Some 2,000 links that had waited for that then set out together,
and their receipts, most of which travel as payments in frames of their own, kept the last acks and probes waiting. Sending receipts as texts [helps a little after the close, and does harm before it](#after-143).
Relays cannot sense the channel, and at night a quarter of the frames between them are lost, where fading alone would lose 15%.
A steward who can have a second channel should take it. `an_overload_drains_in_those_six_hours_on_one_channel` in `crates/sim/tests/runs.rs` is expected to fail.

While certificates wait, the check also reports balances that differ from what payees hold. In two runs, 230 of 233 were those of payers who had rightly counted a certificate that its payee still lacked,
and agreed with the witnesses' audit. The other three were not traced.

## Review
A second reader found that one false claim of a jam held a payment for over an hour: the word lasts 48 minutes, and the next look could be 54 minutes after that. A payment that waits for a jam now looks at least every nine minutes
(`a_false_claim_of_a_jam_holds_such_a_payment_for_less_than_an_hour` in `narrow_band.rs`). So when a true jam ends, the payments that waited for it set out closer together. The table's runs were made before that change.

The tests of the hold and of late links fail without their fixes. By reading, a receipt cannot cover a link that the till lacks, since its tag is chosen from the links held when it is read out, and a link that is said again adds at most one entry to each of two readings.
