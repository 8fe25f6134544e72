# 183. After a backup was added, new takings passed for missed ones
**State:** fixed.

## How it showed
A model that tested the core showed it on real processes: 13.00 was checked, for 23.00.

## Cause
A disk with takings and no base lacks its digest. It took that of the first total with the same sum, though the sum might by then hold new takings in place of old ones.

## Fix
The digest is taken only from a quorum of fresh views whose sum is what the till held before they were drawn: see [bug 180](180-short-digests.md).

## Tests
`new_takings_do_not_stand_in_for_missed_ones_on_a_disk_that_lacks_its_digest`.

## Cost
None.
