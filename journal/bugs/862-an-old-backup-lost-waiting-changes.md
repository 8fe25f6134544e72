# 862. A steward's backup from 0.5.0 lost the changes that were waiting

**State:** fixed.

**Found by** a model, testing upgrades (OP2).

**How it showed.** An admission and a freeze waited in a 0.5.0 desk. After its backup was restored on 0.6.0 both were gone, unsaid, and the frozen account paid.

**Cause.** Each part of a backup was upgraded by itself. The migration moved those amendments to the queue inside a member's part, which may not hold a queue. For the same reason the rewrites that read amendments beside a wallet saw none.

**Fix.** The part that all members seal is upgraded together with the signed rows. A desk whose own queue keeps a backup's out says so.

**Tests.** `a_backup_of_an_earlier_release_is_upgraded_as_its_disk_is`, `a_desk_says_so_if_its_own_waiting_changes_keep_a_backups_out`, `an_upgrade_empties_only_the_retired_tables`. The last found rows of table 0x4d, which no release since 0.4.0 reads. An upgrade now drops them.

**Cost.** None.
