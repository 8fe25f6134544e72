# 15. No backup opened once a housemate had left, or after a move to a new key
**State:** fixed.

## How it showed
A household's backup was refused after one of them left, even with all their words. The same was found by reading for an account that had been moved.

## Cause
A backup's key took the everyday seeds of all who made it. A blank handset accepted only the words of present members, and made only their present seeds.

## Fix
A blank handset tries every seed that a member's words have made, and accepts a leaver's words for that alone.
Each member's texts are now a part of their own, which opens with no housemate's words. The payments and sales still take everyone's, so that nobody can read a housemate's.

## Tests
`tests/browser/restoring.test.js`: "a backup opens after a housemate has left…", "a moved account…". `crates/daemon/tests/secrets.rs`: `a_backup_opens_after_a_move_and_for_a_household_that_has_grown`. The first case was run again, and passes.
`a_backup_opens_only_for_the_whole_household_but_for_each_members_own_texts_and_only_undamaged` replaces a test which demanded that one member's seed open nothing. It demands that the seed open exactly that member's texts.

## Cost
A new layout of the file (bug 4). A handset in use has only its present keys, so a backup from before a move or a leaving opens whole only on a blank one.

## Review
A second reader found the replacing test as strict: one seed opens that member's texts and nothing else, and a stranger's seed or a cut file opens nothing.
