# Each table states its fate

**The problem.** Backup, restore, shelf, salvage and migration each chose tables by ranges of numbers and by lists. A new table fell into whichever range its number lay in.
So a repair dropped standing orders ([860](bugs/860-a-repair-dropped-standing-orders.md)), a shelf hid them ([861](bugs/861-a-shelved-backup-hid-orders-and-bills.md)), and a backup's upgrade lost a freeze ([862](bugs/862-an-old-backup-lost-waiting-changes.md)).

| option | why not, or why |
|---|---|
| An argument of `Table::new` | Nothing can list the constants of a `no_std` program, so a second list would still be needed |
| One list in `harrow-node`, and a test that scans the source | The wallet's own repair, in `harrow-payments`, could not read it. Whoever adds a table to the ledger does not run the node's tests |
| One `match` in `harrow-base`, which `Table::new` asserts | Chosen. A table with no fate does not compile, and nor does a number that is stated twice. Adding one rebuilds every crate |

The member's notice comes from the same line, so a table that can be lost has a sentence.

**Still by hand.** The post tells whose each of its rows is, and merges them. `a_backup_brings_back_every_table_that_it_is_stated_to_hold` runs every kept disk through a backup.
