# 861. A backup that went on a shelf hid its standing orders and bills, and no backup brought wardens back

**State:** fixed.

**Found by** a model, testing the pages (P7). The project had filed the rest as limits (known A7, A10).

**How it showed.** Set an order, send a bill, back up, recover, write one text and restore. The page said that nothing is lost, and neither was in any list.

**Cause.** Only takings crossed from a shelf. Wardens were saved and then dropped at the restore.

**Fix.** A shelf gives the live wallet the standing orders that it lacks, paused, and its unpaid sales. A sale's number is in the order that pays it, so the live till can judge it from certificates.
It is placed before all that the live disk has heard since it was opened, since two disks' ticks need not agree. Wardens are their member's rows. `/bills` and `/standing-orders` read a shelf when they are given one.

**Tests.** `a_backup_that_goes_on_a_shelf_brings_back_its_order_paused_its_bill_and_its_wardens`, `a_shelved_backups_open_sales_are_paid_by_whichever_handset_was_paid`, `a_backup_brings_back_every_table_that_it_is_stated_to_hold`.

**Cost.** No airtime. An order that was stopped since the backup comes back paused, once.

**Left.** A sale with a number from before 0.5.0 stays on the shelf, since another sale may have that number.
With no backup, orders and bills are gone, and the recovery says so. The witnesses' history cannot give an order back: an instalment's mark is a hash that takes its note, and nothing says its day, its end or whether it was stopped. They would have to be stored in the ward.

**Review.** A model, testing backups, found a bill called paid with 10.00 owed, and a paid one owed again. Certificates do not say whether a part was refunded before the last came: only the ticks that stay on the shelf do.
A sale with a refunded part no longer crosses, and the member is told. Nor does one whose parts add up to its price, since a damaged wallet may have lost the refund (`a_sale_with_a_refunded_part_is_judged_by_no_other_wallet`). The cost is that such a bill, if still owed, must be sent again.
Still open: a backup that 0.6.0 had restored is not recognised after the upgrade, since its id is a hash of the migrated rows, and a shelf that 0.6.0 made gives up no orders or bills.
