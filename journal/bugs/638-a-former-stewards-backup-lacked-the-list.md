# 638. A former steward's backup lacked the list of those yet to join
**State:** fixed. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
After a handover, a backup and a restore, the records had lost people whom 0.4.0 had listed with no balance.

## Cause
The list was saved only beside a key, and the handover had erased the last.

## Fix
Whoever keeps the desk's records has the list in their backup.

## Tests
`a_former_stewards_backup_has_those_yet_to_join` failed before. The finder's script passes.

## Cost
None.
