# 69. A market day on one channel leaves payments and thousands of texts waiting at its scenario's end
**State:** open. It is partly luck, and most likely also the cost of the fixes for [32](32-late-links.md) and [54](54-admitted-weaknesses.md), which are kept.

## How it showed
`market-day-one-channel --seed 901` left 159 to 396 payments and over 3,000 texts at 36 hours, where c985e28 left none and 102.

## Cause
The day has [next to no margin](../one-channel.md). What the square has no room for is taken home, and there costs the relays many times as much. Each row is one run, and waits are in seconds.

| build | seed | payments' p50, p90 | payments and texts left at 36 hours |
|---|---|---|---|
| c985e28 | 901 | 240, 1,587 | 0 and 102 |
| | 902 | 374, 2,812 | 0 and 1,785 |
| | 903 | 506, 2,303 | 0 and 966 |
| c985e28 with 55 to 58 alone | 901 | | 0 and 45 |
| 50fd33e, which has 32 | 901 | 509, 6,301 | 1 and 2,089 |
| And 40 to 49 | 901 | 622, 18,032 | 159 and 4,126 |
| And 54's shorter hold | 901 | 610, 20,862 | 200 and 3,479 |
| And the rest of the mesh's fixes | 901 | 711, 31,604 | 396 and 3,336 |
| A later build, with 32's repeats in the square taken out | 901 | 441, 9,797 | 146 and 3,850 |
| The same, with all of 32 and 54's shorter hold taken out | 901 | 447, 6,128 | **0 and 95** |

- **Luck is large.** The first row was a lucky one. On other seeds c985e28 leaves up to 1,785 texts, though no payment.
- **The fixes to the mesh and to jams are not enough to cause it.** The last row has them all.
- **Sale links that go by relays are the likeliest cause.** Since 32 a missing link waits only an hour and a half for relays that queue all night, and then shares their airtime with the certificates.
  The day was bad with those links and the long hold, and as good as c985e28's best with neither fix. But it was not played with the short hold and without those links, so the hold is not cleared.

## Fix
None. Saying a missing link only three times in the square did not help, and would have left sales unpaid at the till for longer.

## Tests
A whole market day is too long for CI. `an_overload_drains_in_those_six_hours_on_one_channel` in `crates/sim/tests/runs.rs` is expected to fail. It shows a backlog that outlasts its scenario
in a small valley with one channel, and not that the fixes lengthened it. `scripts/bench` plays the day.

## Cost
Nothing was changed.

## What is left
On one channel, about one payment in a hundred and three or four texts in a hundred can still be waiting at noon on the day after a full market. These runs stopped there, so it was not measured when they arrive.
While they wait the check also finds balances that differ from the truth: 62 in the last run that left payments, which were not traced.
A steward who can have a second channel should take it, and should ask members not to key a pending payment in again.

The next thing to try is to have a link on a narrow band wait while any jam is on, for a day at most (`send_link_again` in `ledger/src/wallet/deliveries.rs`). Its sale would show as unpaid meanwhile. It needs several seeds to judge.
