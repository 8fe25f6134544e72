# 12. One flipped bit emptied a handset in silence, or undid its last commit
**State:** fixed.

## How it showed
After one bit changed, all texts were gone, no trouble was shown, and a backup was refused because the handset was in use. A bit in the last commit's pages made the database open as sound without that commit.

## Cause
redb opens a file whole or not at all. With commits of one phase, it cannot tell damage to the last from a power cut during it. No checksum covers the bit that names the later commit.

## Fix
Commits have two phases, and a header that names the earlier of two sound commits is overruled.
`daemon/src/store/pages.rs` reads a file that redb refuses, by following its checksums. It mends a page with one flipped bit by trying each, and knows which tables a ruined page held.
`node/src/rows.rs` keeps only what a handset could once have had: the wallet and the till whole or else only their takings, the desk whole or not at all, each outbox as far as its first gap, and any text received, which is then not stored again. All is marked as restored, so the handset reads before it writes.
A table that cannot be loaded is dropped too, unless amendments were lost, which are then fetched again ([149](149-a-lost-page-of-amendments.md)).
A relay keeps nothing, and counts as wiped. The file `loss` holds a trouble until it is dismissed, and a handset in use takes a backup (bug 16).

## Tests
`crates/daemon/tests/store.rs`: `a_flipped_bit_loses_nothing_and_never_takes_the_last_promise_back`, `a_ruined_page_loses_only_its_own_rows_and_each_loss_is_known`.
`tests/browser/restoring.test.js`: "a damaged handset keeps what can be read…". The first case was run again, and passes.

## Cost
Two syncs for each commit, where there was one. The time that takes on a real card was not measured. The daemon now depends on redb's file format 3, which those tests pin, and on the crate `twox-hash`.

## Review
A second reader ruined runs of rows at random, among forks and merges (`texts_arrive_once_and_in_order_however_the_disks_are_merged_and_salvaged` in `crates/post/tests/hostile/forks.rs`).
That broke the salvage in two ways, and both are mended.

- With the record of what had been stored lost, a text that was kept arrived a second time. Each row of the inbox now has its origin, from which that record is rebuilt. Texts stored by older versions have none.
- With the count of acknowledgements lost, a deleted text was sent again, and its fingerprint arrived as its body. The count is now never below a text that is done with.
  For that, the mark on an overtaken text moved from a table of its own into the text's row.

Both rows grew, which is a new format of the disk. The test passes 2,250 seeds, with every backup marked as restored. With disks that are put back by hand as well, 3 of 1,500 put a text out of order, which is what is left of bug 38.
Damage anywhere in the wallet also dropped every taking that could still be read. They are kept now (`a_damaged_handset_keeps_its_takings…` in `upgrade.rs`).

The reader of redb's file takes nothing that fails a checksum, so on another layout it would keep nothing, and could not keep something false. `Cargo.lock` pins redb 5.0.1.
Mending one bit is ten lines of that reader, and stays.

A later reader cut a real handset's database short at seven lengths, lengthened it, zeroed its header and spoiled 27 bytes of the header in turn. Each opened whole, was mended or was reported, but for a file of no length, which was taken for a wiped disk in silence.
On a handset that is now reported as damage, since its owner must know that what was waiting to go is lost: `a_handset_whose_database_is_cut_to_nothing_says_so…` in `upgrade.rs`.
A new database gets its name only once it is whole, so a power cut in the first start raises no such alarm. A relay still takes an empty file for a wiped disk, and catches up.
One bit emptied a database of format 1, which has no table that names its format and so was read as the latest. That is mended: `a_database_of_the_first_format_is_mended_as_it_is_upgraded` in `upgrade.rs`.
A further reader went through a power cut at each step of naming a new database, and found no hole. A relay that is marked as new makes its database in place, before that step. If a power cut spoils that file, it is taken for a wiped relay, which is the safe side.
