# 116. A restored backup gave its texts numbers that had named others, so a repeated delete removed another text
**State:** fixed.

## How it showed
The outside check reported R7 and T2, and was at first eased to allow it. A second reader then tried this on real processes: a member deletes text 0 of three, makes a backup, and restores it on a blank handset.
The same `POST /v1/texts/move` is sent again, and deletes the next text. At c985e28 and 7b2ac43 the two texts keep their numbers, and the repeat does nothing.

## Cause
Since the fix of [bug 101](101-a-backup-empties-the-archive.md), `add_inbox` in `crates/post/src/rows.rs` numbered the merged texts from the handset's own count, which on a blank handset is zero. The backup's count was dropped, there and by the fix of [bug 110](110-a-made-up-backup.md).

## Fix
A handset that has given out no number keeps the backup's. Any other numbers the merged texts one by one from the higher of the two counts. The count never falls below the backup's, and each member's part of a backup holds a count above every number that they were given.
A count above 2^52, which only a made-up backup can bring about, is ignored, and that backup's texts get new numbers.

## Tests
In `crates/post/tests/hostile/forks.rs`: `a_delete_that_is_sent_again_after_a_restore_deletes_no_other_text` is the first case, and `no_number_that_a_lost_handset_gave_out…` tries other gaps and a handset in use.
On real processes it is the story `delete_is_repeated_after_a_restore` of `tests/outside`, which breaks R7, T2 and A2 at `0936604` and passes with the fix.

## Cost
None. As in every version, a replacement cannot know the numbers that were given out after the backup was made, or any before it is given the backup. So a client should read the inbox afresh after a restore.

## Review
The first fix refused a backup that counted past 2^52. A second reader found that a housemate could seal one that counts to exactly that. After one more text, every honest backup of the household was refused as damaged.
The test is `a_made_up_count_spoils_no_later_backup…`, which failed before.
