# 866. A backup that was restored straight after a repair went on the shelf

**State:** fixed.

**Found by** a model, following a repair's notice.

**Cause.** The repair kept texts and days. Any text since the backup, and any day that was ever ended, counted as use of the wallet.

**Fix.** A text no longer shelves a wallet, and an ended day does so only if the backup lacks it.

**Tests.** `a_repair_of_the_wallet_keeps_its_order_and_its_bill_and_a_backup_then_still_becomes_live`. A test that had a text shelve a wallet now ends a day instead.

**Left.** A stall that has ended a day since its backup keeps its newer days live. The backup's orders and bills still cross.
