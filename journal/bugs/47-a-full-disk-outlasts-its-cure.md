# 47. The till went on failing after a full disk had room again, and a start on a full disk exited
**State:** fixed.

## How it showed
A sale was refused for want of room. Twenty seconds after room was made, every sale was still refused. A handset that started on a full disk exited, so no page could say why.

## Cause
After a failed write, redb takes no other until it is opened again. The driver reopened it only when the state machine's own write failed, and sales and deleted texts are written by the API.
At the start, a failure to write the file `address` was fatal.

## Fix
The store remembers any failed write, and the driver checks after each turn, so every such failure halts the node and retries alike.
The address is written in the background once there is room, and is in the log meanwhile.

## Tests
`crates/cli/tests/real_processes/commands.rs`: `a_handset_carries_on_when_its_full_disk_has_room_again`. The first case was run again, and passes.

## Cost
A sale that meets a full disk now restarts the node, as any other write does. Not measured.

## Review
A second reader checked that every write which the API makes to the database, a restore included, notes its failure for the driver. Nothing was changed.
Another filled a real handset's disk at its upgrade, a deletion and a restore. Each said so, and worked once there was room.
