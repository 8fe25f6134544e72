# 603. Two backups counted an old day twice
**State:** fixed. **Found by** a model, reading `Book::merge`, and then by another on real processes.

## How it showed
A day of 230 takings came back with a second day of 32, which the newer backup had archived.

## Cause
Days were merged by their lines, and an archived line is only part of a sum.

## Fix
A day that both disks ended is taken once. A taking that one disk holds and the other has archived is first taken back out of the sum for its quarter of an hour, and is then merged as a line.

## Tests
`a_taking_that_one_backup_holds_and_another…` failed before.

## Cost
None.

## What is left
Two handsets that each counted one taking, at different times of one date, still count it twice once one of them has archived it. A sum does not name its takings.
`takings_that_two_handsets_counted…` is expected to fail.
