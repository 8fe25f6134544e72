# 393. With every sale tagged, the main job no longer ended clean
**State:** [leases](../leases.md) have replaced the tags. **Found by** a model, playing the reference days.

## How it showed
[240](240-one-payment-two-sales.md) has the figures. `real-day` in valley 6 ended with texts undelivered, and one payment in a hundred took 14 hours.

## Cause
A full batch held 20 orders, for about 30, and some 80% of the busiest relays' airtime goes by the batch. Even untagged, valley 6 has them above 90% of their budget in the hour of the rush.
So the rush's queue stayed, and shoppers went home unpaid. Four kinds of waste then kept the jam going all night:

- retractions that nobody needed, up to 16% of all airtime ([390](390-retractions-for-orders-that-no-till-had.md));
- links, 44% on the next morning ([391](391-ten-links-for-each-payment.md));
- wards that asked again for totals of 600 bytes while those were queued, 40 to 55% for two hours after the close. That has a fix of its own, in `witness/totals.rs`;
- four crossings for a late payment ([394](394-four-crossings-after-the-close.md)).

A wrong guess was that full frames meet some cliff in the mesh. A batch's cost on the way grows smoothly with its length.

## Fix
Those, and short forms on the air for chained orders, first orders of an epoch and claims, with no flag for each tag where all have one (`batch_wire.rs`). A full batch at the opening holds 21.5 to 22 orders, for 20.2.

## Figures
Payments' p50 / p90 / p99 in seconds. **Each is one run, and luck moves a p99 severalfold:** valley 7 is worse in the last row than in the one before. Signatures are stand-ins, but for the last row's `market-day`.

| each on top of the last | `market-day` 5 | `real-day` 6 | `real-day` 7 |
|---|---|---|---|
| c831c287 | 74 / 693 / 1,927 by 13:06 | 113 / 1,468 / 56,152, and 234 texts undelivered. 1,020 overdue at 11:00 | 82 / 899 / 9,026 |
| Links and retractions | 73 / 748 / 1,824 by 15:00 | 1,294 overdue at 11:00, and stopped at 15:00 | |
| Short forms | 67 / 360 / 1,027 by 15:00 | 85 / 980 / 19,078, and all settled. 552 overdue at 11:00 | 69 / 345 / 1,382, and all settled |
| 394, 395, the pacing of totals and that morning's fixes of the mesh | 67 / 408 / 1,007 | 86 / 915 / 7,475 | 82 / 784 / 4,340 |

The last row's build, to the end. `check_run.py` passes on all seven, with nothing unpaid, and every node settles. Nothing was tuned on valley 9.

| | p50 | p99 | slowest |
|---|--:|--:|--:|
| `market-day` 5, 6, 7, by `harrow sim` | 67, 75, 67 | 1,007, 2,237, 782 | 8,575, 21,029, 4,106 |
| `real-day` 5, 6, 7, with stand-ins | 80, 86, 82 | 815, 7,475, 4,340 | 25,570, 40,765, 39,683 |
| `real-day` 9, seed 4, with stand-ins | 60 | 1,419 | 30,450 |

## Tests
`a_tag_takes_fifteen_bits_of_a_batch_on_the_air`, `every_kind_of_entry_crosses_the_air_beside_every_other`, and those of the bugs above.

## What is left
Fifteen random bits cannot be coded shorter, so a batch still holds a quarter fewer orders than in 0.4.0. A realistic day's slowest payment takes 7 to 11 hours.
In the traces from before these fixes such a payment waited for slots that are up to five hours apart, and then queued among texts. The last row's slowest were not traced.
