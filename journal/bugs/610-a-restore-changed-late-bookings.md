# 610. A restore changed what a backup's open day had counted
**State:** fixed. **Found by** `backups_in_any_order_and_number…`.

## How it showed
A taking that had come late, and counted in the backup's open day, was an *earlier payment* after the restore. In other seeds it was the other way round.

## Cause
Such a line is judged afresh until its day ends, and the restored disk has other doubts.

## Fix
Restoring saves the judgment that the backup itself gives. In a merge, a line that either backup counts is counted.

## Tests
Seeds 9, 10, 13, 25, 27 and 44 failed so.

## Cost
A new table.

## What failed
Saving only the lines that were counted left 16 of 400 seeds failing.
