# 676. A restored handset that restarts just after a release stays unchecked
**State:** open. **Found by** a model, running the outside check's `tills_that_lose_their_disks` at speed 200. 0.4.0 does not have it.

## How it showed
An old image is put back, a refund is keyed in again and held, and its member releases it. The handset restarts soon after. Its balance is right, but stays unchecked until the member next pays.

## Cause, by reading
The release's void clears `must_read_first` in `Payer::pass`, though an order that may be a repeat is no takeover. The takeover that is still owed is then only in memory.
The likely cure is to keep that flag while the payer is behind, as a claim does.

## Tried
Two stories did not reach that state, so the cure has not been tried and there is no test yet.
