# 982. A backup brought back a withdrawn bill

**State:** fixed.

**Found by** a model, attacking the repairs of restores.

**How it showed.** Recover from a backup, withdraw a bill, lose a page of standing orders, and restore the same backup: the bill was owed again.

**Cause.** `forget_backups` erased the mark that the wallet had begun as a backup, so the older wallet took its place. No cancellation crossed between two wallets, and a repair dropped cancelled sales.

**Fix.** The mark stays, and only its id is forgotten. A cancellation now outlasts a repair, and crosses from whichever wallet goes on the shelf.

**Test.** `a_withdrawn_bill_stays_so_when_a_backup_from_before_is_restored_after_a_repair`.

**Cost.** None.
