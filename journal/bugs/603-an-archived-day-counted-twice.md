# 603. Two backups counted an old day twice
**State:** fixed. **Found by** a model, reading `Book::merge`, and then by another on real processes.

## How it showed
A day of 230 takings came back with a second day of 32, which the newer backup had archived.

## Cause
Days were merged by their lines, and an archived line is only part of a sum.

## Fix
A day that both disks ended is taken once. As a taking is reduced to a sum, a table notes its payer, number and amount. A merge takes every such taking back out of its sum, merges the lines, and reduces them again.

The first fix took a line out of the sum for its quarter of an hour. That missed a taking which two handsets had counted at different times, or which both had archived.
Searching the whole date's sums was weighed, and would guess: an archive also covers payments that the disk never held.

## Tests
`a_taking_that_one_backup_holds_and_another…` failed before. `takings_that_two_handsets_counted…` was expected to fail, and now also merges three backups in four orders.

## Cost
About 7 bytes stay on the disk for each archived taking, and 8 for each quarter of an hour. Only a merge reads them.
