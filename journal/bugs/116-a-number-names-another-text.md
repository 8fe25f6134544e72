# 116. A restored backup gave its texts numbers that had named others, so a repeated delete removed another text
**State:** open.

## How it showed
The outside check reported R7 and T2, and was at first eased to allow it. A second reader then tried this on real processes: a member deletes text 0 of three, makes a backup, and restores it on a blank handset.
The same `POST /v1/texts/move` is sent again, and deletes the next text. At c985e28 and 7b2ac43 the two texts keep their numbers, and the repeat does nothing.

## Cause
Since the fix of [bug 101](101-a-backup-empties-the-archive.md), `add_inbox` in `crates/post/src/rows.rs` numbers the merged texts from the handset's own count, which on a blank handset is zero. The backup's count is dropped.

## Fix
None yet.

## Tests
`a_delete_that_is_sent_again_after_a_restore_deletes_no_other_text` in `crates/post/tests/hostile/forks.rs` is expected to fail. R7 and T2 of the outside check are as strict as they were.

## Cost
None.

## What is left
It takes a backup whose inbox has a gap, and a client that holds a number from before the restore. The text is still in the backup. A client should read the inbox afresh after a restore.
