# 654. The desk sent each amendment to several relays while lower limits waited
**State:** fixed. **Found by** `a_freeze_does_not_wait_behind_three_hundred_lower_limits`, once [412](412-repeats-that-keep-a-jam.md) had changed its luck.

## How it showed
A witness lacked a lower limit after ten hours. The relays were under half busy and had no queues, so 412 was not the cause.

## Cause
The desk's own airtime bound it. In eight hours it sent 277 amendments to relays, for about 145 editions. With airtime in hand it answered five relays in three seconds, before the first could ask for the next.

## Fix
While it has later amendments to send, the desk leaves other relays to fetch one from the relay that it was sent to, for five minutes (`steward/src/gossip.rs`).

| | hours until all seven hold the limit, in four draws |
|---|---|
| As it was | 10.5, 8.5, 8, 8 |
| Second copies wait 20 s | 8.5, 8.5, 8, 8.5 |
| Requests that are waiting are dropped with the first copy | 8, 8, 7.5, 7.5 |
| **Chosen:** they wait five minutes | 7, 7.5, 7, 7 |

## Test
That test failed with 412 and real signatures, and passes unchanged.

## Cost
A relay that only the desk can reach gets a run of amendments after the others have.
