# 75. An upgrade, or a repair that lost nothing else, emptied the feed and numbered it from 1 again
**State:** open. No fix has been tried.

## How it showed
In the outside check's `every_node_is_upgraded`, from c985e28, which breaks A12. A client that had read up to notice 8 was never told that a payment was completed, or of a taking, since those became notices 1 and 2.
The same broke A4 in `bits_and_pages_are_damaged`, after one flipped bit, while the handset said that it had mended its disk with nothing lost.

## Cause
`upgrade` in `daemon/src/store.rs` deletes the feed whenever the format changes, and the next number is read from the feed's last row. A salvage copies the rows to a new database, and not the feed.

## Tests
`an_upgrade_keeps_the_feed` in `crates/daemon/tests/upgrade.rs` is expected to fail.

## Cost
None.

## What is left
All of it. The lists lose nothing. A client that looks while `last` is still below its number can tell, as after an old disk, and one that looks later cannot. After an upgrade or a repair, a program should read the lists afresh.
