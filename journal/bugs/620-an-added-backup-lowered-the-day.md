# 620. Adding an older backup took a payment out of the day
**State:** fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
A till that had been off overnight counted 7.00 next day, and 0.00 once a backup was added.

## Cause
[610](610-a-restore-changed-late-bookings.md) kept the backup's judgment of late takings, and not the handset's when the backup's wallet took its place.

## Fix
The merge takes the judgment of whichever disk is merged in.

## Tests
`a_taking_that_came_late_stays_counted…` failed before. The finder's script passes. The story at first failed with the fix too, since its account had never been opened as a founding opens it.

## Cost
None.
