# 72. A text was called overtaken, and never sent, though the texts that overtook it were written earlier
**State:** fixed by [355](355-a-text-that-nothing-orders.md). What follows is the earlier view. No rule that trusts no clock can deliver this text and also keep the order that [38](38-texts-from-old-backups.md) mended. The sender keeps the text, and is told the truth.

## How it showed
In a storm of the outside check, among relays whose clocks were apart, with seed 5207. A member wrote two texts, which were stored, and then restored a backup from before them.
Later they wrote two more, made a backup while those were waiting, and restored that. Both were shown as overtaken.

## Cause
Take a blank handset that writes text A while it is out of all radio reach, is backed up and is lost, and another blank handset that delivers text B to the same member and is lost. Then the backup is restored.
If B came first, A must be delivered, which is this bug. If A came first, it must not be, which is bug 38. The first handset heard nothing and the second never heard of it, so the
backup, the recipient's disk and every relay's are the same in both histories, but for the readings of clocks that nobody had set. Whatever is done is wrong in one of them.

## Fix
The text is held back, since the requirements promise order, and promise delivery against partitions and not against the loss of a disk. The page and the command say that a later text *may* have arrived, which is true in both histories.

A narrower rule was tried: a restore marked a conversation's texts as old only if the disk had had a text acknowledged since its last restore. That delivered the text here, but
seed 16 of `…however_the_disks_are_merged_and_salvaged` then stored a text behind a later one, so it was undone.

## Tests
`the_latest_text_in_a_backup_is_not_overtaken_by_one_that_its_sender_had_forgotten` in `crates/post/tests/stories.rs` is expected to fail.

## Cost
None beyond that of 38.

## What is left
It takes two losses of the sender's disk, and a text between them that has not reached its recipient. The sender is told that it was not sent, and should write it again.

A tester's storms on real processes showed a further form. Where both ends restore older backups, the text may have been delivered once, and lost with the recipient's disk. Neither disk then knows that, and it is shown as not sent.
Two handsets that write with one key at the same time can also deliver texts out of their order of writing, as in 38, since nothing but their clocks orders them.
