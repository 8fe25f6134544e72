# 860. A repair dropped standing orders, open bills and waiting changes, and did not say so

**State:** fixed.

**Found by** a model, testing a handset with one ruined page of old payments (RE7). Another found the desk's case by reading.

**How it showed.** The rent stopped and the bill was gone, though their own rows were sound. The notice named neither. Damage to any table of a desk dropped its waiting changes.

**Cause.** Salvage kept a hand-written list of tables, which nobody extended for the monthly features. Its notice was a fixed sentence.

**Fix.** Each table states [its fate](../table-fates.md). Standing orders and the queue stand alone, and the till keeps its unpaid sales. The notice has a sentence for each kind of row that was emptied or may lack some.
What a repair has kept does not count as keyed in, so a backup still becomes live after it.

**Tests.** `a_repair_of_the_wallet_keeps_its_order_and_its_bill_and_a_backup_then_still_becomes_live`, `a_repair_names_what_it_may_have_lost_and_nothing_else`, `damage_to_another_of_the_desks_tables_leaves_its_waiting_changes`, `a_repair_keeps_an_open_sale_and_shows_no_paid_one_as_waiting`.

**Cost.** No airtime. Standing orders are paused after a repair of the wallet.

**Left.** A damaged wallet still loses its waiting payments and the notes of paid sales, and says so.

**Review.** A model, testing backups, found that the backup which a handset had been recovered from brought no lost order back: the repair had kept `RESTORED_FROM`. Damage to any table of the wallet now forgets it (`the_backup_that_a_handset_began_as_brings_back_an_order_that_a_repair_has_lost`). A backup that is already on a shelf still crosses only once (by reading).
A bill with a refunded part was misjudged after a repair, as in [861](861-a-shelved-backup-hid-orders-and-bills.md). It is now dropped, and the notice says that bills may be lost.
