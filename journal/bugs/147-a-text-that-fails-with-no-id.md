# 147. `harrow text` and `harrow sell` failed with no id, so that trying again did the thing twice
**State:** fixed.

## How it showed
A tester who was trying to break other fixes found it on real processes. A proxy cut the connection in place of the answer.

## Cause
Only `harrow pay` had been mended for [bug 9](09-pay-fails-and-pays.md).

## Fix
Unless the handset has turned the request down, the error says that it may be done all the same, and gives the `--id` to repeat it with.

## Tests
`a_handset_carries_on_when_its_full_disk_has_room_again` now demands that advice too, and failed first. In the first case, run again, both commands print it.

## Cost
None.
