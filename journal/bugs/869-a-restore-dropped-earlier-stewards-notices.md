# 869. A restore dropped an earlier steward's notices

**State:** fixed.

**Found by** a model, restoring a backup after a handover.

**Cause.** A backup's notices were checked against today's key alone.

**Fix.** Any key that has been the steward's will do. Such a notice is listed, and is passed on to nobody.

**Tests.** `a_backup_brings_back_the_notices_of_an_earlier_steward`.
