# 222. A repeated id was paid again after a restore
**State:** fixed, as far back as the witnesses' history goes. This is what was left of [bug 10](10-an-id-after-a-restore.md).

## How it showed
`harrow pay --id 1`, an old disk, and the same command paid twice. So did any client that sent no `start`.

## Cause
No id went on the air. The command read `start` afresh at each run, and so vouched that an old id was new.

## Fix
With no `start`, the mark is a hash of the id and the purchase, and is [sought in the history](../../docs/recovery.md#repeated-requests) first. The command never names the present start.
Two rules had assumed that a new request's mark was new. Its order proved that the disk had caught up, which now takes an epoch. And it could be refused at once, though its own first try had spent the funds.

Not built: refusing such requests, or holding each that looks like a forgotten payment. Those cost no airtime, but the first stops documented clients, and the second stops their regular payments after every restore.

## Tests
`lost_handsets/repeats.rs`, "a command's id is paid once…" in `lost.test.js`, and `payment_is_repeated_with_no_start` in `tests/outside`. They replace `an_id_with_no_start…`, which demanded an error from a handset with no radio. That handset now answers *pending*.

## Cost
By the format, 39 bits on the order of a payment with no `start`, or 33 if it names a sale. The pages send `start`, and pay nothing. A device that has skipped numbers, as a guest has, asks three witnesses before each such payment.

That is much for a market. One run each of the simulated `market-day` in valley 5, with the handset patched to take every request as having no `start`. Both kept every promise.

| every payment | median | p99 | relay seconds for each |
|---|--:|--:|--:|
| With `start` | 56 s | 129 s | 0.246 |
| With none | 251 s | 40,136 s | 0.767 |

No mixture was run. If many members come to pay through programs that send no `start`, holding look-alikes is the better design.

## In a crowd
A payment with no `start` is now bound to its number while its handset is in a market's crowd, and its order bears no id. A repeat of it on another disk is held, where it used to be found.
`in_a_crowd_an_order_bears_no_id…` failed before. One run each of `harrow draw --day market-day --seed 5` to second 51,000, on 5e54a731 patched as above:

| every payment | median | p99 | relay seconds for each |
|---|--:|--:|--:|
| With `start` | 62 s | 402 s | 0.263 |
| With none | 63 s | 588 s | 0.266 |

That was undone for [bug 580](580-a-markets-repeat-had-no-true-end.md).
