# 84. An ack for a handset at a small market was parked for three hours, and again at each try
**State:** fixed.

## How it showed
In `hamlet-rush`, and in replays of `tests/ordeal`, the last texts were acknowledged an hour or two after the relays had come to rest. Traces showed a probe answered every time, and each answer stopping at an idle relay.

## Cause
A relay that has heard of a journey to market by way of busy relays [parks](../../docs/by-hand.md) what is bound for there. An ack or a probe was parked for three hours, until its reader should come home.
That spares a large market's rush. A hamlet has none, a stallholder does not come home, and the reports that answered the probes were parked in the same way.

## Fix
In a valley that is too small for travellers to be relied on, an errand is parked only as long as a text: from nothing to 17 minutes, or 67 behind a backlog.

## Tests
`an_errand_for_a_small_market_waits_no_longer_than_a_text` in `crates/mesh/tests/mesh/by_hand.rs`. The story of the parked twin beside it now plays in a large valley, with the same demands. [58](58-jams.md) has the runs of `hamlet-rush`.

## Cost
Nothing changes with 60 handsets or more in the mean village. In a smaller valley some acks cross the relays that would have waited for their reader. That was not measured apart.

## Review
A second reader found nothing by reading: the wait is one that texts already have. The story of the parked twin keeps both of its demands, and needs the large valley because only there is an errand still parked after 75 minutes.
