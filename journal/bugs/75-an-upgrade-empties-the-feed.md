# 75. An upgrade, or a repair that lost nothing else, emptied the feed and numbered it from 1 again
**State:** fixed.

## How it showed
In the outside check's `every_node_is_upgraded`, from c985e28, which breaks A12. A client that had read up to notice 8 was never told that a payment was completed, or of a taking, since those became notices 1 and 2.
The same broke A4 in `bits_and_pages_are_damaged`, after one flipped bit, while the handset said that it had mended its disk with nothing lost.

## Cause
`upgrade` in `daemon/src/store.rs` deleted the feed whenever the format changed, and the next number is read from the feed's last row. A salvage copied the rows to a new database, and not the feed.

## Fix
An upgrade leaves the feed alone, since notices are the same in every format. A repair reads the feed from the damaged file as it does the rows, and keeps the numbers. If some notices cannot be read, it no longer says that nothing was lost.

## Tests
`an_upgrade_keeps_the_feed` and the two on damaged handsets in `crates/daemon/tests/upgrade.rs`, and `the_feed_keeps_its_newest…` in `crates/daemon/tests/store.rs`.

## Cost
A later change to the form of a notice must bring its own upgrade of the feed.

## Review
A second reader broke it three ways.

- A running node took a whole feed for proof that its disk had forgotten nothing, and a repair now keeps the feed even when it drops the payments. So it kept its `start`, and would have taken a repeated id for a new payment ([bug 10](10-an-id-after-a-restore.md)).
  Every repair now counts as a new start: `a_repair_under_a_running_node_counts_as_a_new_start` in `crates/daemon/tests/driver.rs`.
- A forged file with sound checksums, whose links all lead to one page, aborted the repair. It now reads no more than the file's length for a commit, goes 32 levels deep at most, and takes no leaf whose parts overlap:
  `a_file_whose_links_lead_to_one_page…` in `crates/daemon/tests/store.rs`.
- A notice that named a member whose admission was lost in the damage made the request for the feed panic. It is left out until the amendment comes again. The two tests of damaged handsets in `upgrade.rs` now have one.

A later reading found that a node forgot the repair if its start failed straight afterwards, as it may on a full disk, and kept its `start` at the next try. It now takes a new one as soon as the repaired database is in place. `a_repair_under_a_running_node…` tries that too.

A third reading found no hole in that, and one in the notices that are left out. They were dropped after a page of 500 had been read, so the page was short, and a client that follows `docs/api.md` skipped all the rest.
A page now counts only what is shown: `a_page_of_the_feed_is_full_though_a_notice_is_left_out` in `upgrade.rs`.
