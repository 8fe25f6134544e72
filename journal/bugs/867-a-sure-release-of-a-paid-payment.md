# 867. A release was called sure for a payment that another disk had made

**State:** fixed.

**Found by** a model, testing `pay-again`. The release ended as `completed`.

**Cause.** A request with a random mark counted as one that no disk had signed. That is false of a shelf's, and of any that a backup holds.

**Fix.** A shelved request is never sure, and saving a backup makes every waiting one unsure.

**Tests.** `its_release_is_not_called_sure`, `a_release_is_no_longer_sure_once_a_backup_holds_the_payment`.

**Left.** A running handset cannot know that its files are being copied.
