# 723. A recovered till disowned its own `since_tick` once the line before it was archived
**State:** fixed. **Found by** a model, testing the till on real processes.

## How it showed
A cursor that was 45 days old listed nothing, with the sign of a replaced disk.

## Cause
The fix of [672](672-a-lost-disks-tick.md) trusted only a cursor that follows a listed line.

## Fix
The till keeps the cursors of archived lines, and reads them when a cursor seems to be another disk's.

## Test
`a_cursor_outlasts_the_archiving…`.

## Cost
About 7 bytes for each archived taking.
