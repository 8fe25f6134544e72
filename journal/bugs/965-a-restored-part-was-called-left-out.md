# 965. Home said that a housemate's part of a backup was left out, though both had restored theirs

**State:** fixed.

**Found by** a model, testing backups.

**Cause.** A restore named every housemate who has rows in the backup, without asking whether the disk has them.

**Fix.** It tries that part on a copy of the rows, and names the housemate only if that would change anything.

**Tests.** `backups_of_a_till_and_a_household_from_each_release_restore_whole` pinned the false notice, and now demands that only the first to restore gets it.

**Cost.** One more trial restore in memory for each absent housemate.

**Left.** A housemate who has deleted a text since their restore is named again, since the backup would bring it back.
