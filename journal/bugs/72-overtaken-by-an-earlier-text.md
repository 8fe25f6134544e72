# 72. A text was called overtaken, and never sent, though the texts that overtook it were written earlier
**State:** open. The fix of [38](38-texts-from-old-backups.md) brought it, and no cure is known that trusts no clock.

## How it showed
In the outside check's `storm_with_relays_clocks_apart`, with seed 5207. A member wrote two texts, which were stored, and then restored a backup from before them.
Later they wrote two more, made a backup while those were waiting, and restored that. Both were shown as overtaken.

## Cause
The recipient has stored texts of one life, and is offered a text that came back with a backup, from a life that it never heard and that knows nothing of the first.
That is just what it sees in bug 38, where the backup's text is the earlier and must be held back. Only the clocks' readings tell the two histories apart.

## Fix
None was kept. One was tried: a restore marked a conversation's texts as old only if the disk had had a text acknowledged since its last restore. That delivered the text here, but
seed 16 of `…however_the_disks_are_merged_and_salvaged` then stored a text behind a later one. A text that is held back, with its sender told, is the lesser harm, so that attempt was undone.
The page and the command now say that a later text *may* have arrived.

## Tests
`the_latest_text_in_a_backup_is_not_overtaken_by_one_that_its_sender_had_forgotten` in `crates/post/tests/stories.rs` is expected to fail.

## Cost
None beyond that of 38.

## What is left
All of it. It takes two losses of the sender's disk, and a text between them that has not reached its recipient. The sender keeps the text and is told that it was not sent, so they should write it again.
