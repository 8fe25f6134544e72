# 863. One member's restore brought back a text that a housemate had deleted

**State:** fixed.

**Found by** a model, testing the pages (P9).

**How it showed.** The housemate's text came back with no PIN or words of theirs. They could be given a shelf too.

**Cause.** A backup spoke for all who had sealed it, and a handset in use holds every member's seed.

**Fix.** It speaks only for those who have unlocked the handset or entered their words. The others are named, and restore their own part.

**Tests.** `a_member_restores_only_their_own_part_of_a_backup_that_both_have_sealed`. Two tests had one member restore for both, and now have each do so.

**Cost.** On a shared handset in use, each member restores the file.

**Review.** A model, testing backups, found that Home still names the other housemate once both have restored their parts. The restore names every absent owner without asking whether the disk has their rows. That is open, and `backups_of_a_till_and_a_household_from_each_release_restore_whole` demands exactly that sentence and no other.
