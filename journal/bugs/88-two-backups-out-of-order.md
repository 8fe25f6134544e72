# 88. Restoring an older backup and then a newer one misordered the inbox
**State:** partly fixed. It is fixed wherever the backup shows which text came first. No text is lost in the other cases.

## How it showed
The older backup's texts were listed after the newer one's, if the newer lacked them: they had been deleted, or it was from a replacement. A reply that only the newer backup held could be shown before the text that it answered.

## Cause
`add_inbox` in `crates/post/src/rows.rs` took every text that the backup lacked to be later than the backup. And when a backup added no received text, its sent ones kept their places in the backup's own numbering.

## Fix
A backup records how far it had got in each life of each sender, deleted texts included. A text that it lacks but had got past is old, and goes where its sender put it. Any other is later than the backup, as before.
The places of sent texts are always carried over to the new numbers. No clock is read.
No sent text is placed before an earlier one to the same member, which a merge or a repair could also do.

## Tests
In `crates/post/tests/hostile/forks.rs`: `two_backups_give_a_conversation_in_order…`, `backups_of_one_handset_and_its_replacement…` and `a_newer_backup_that_adds_only_a_reply…`. The random test there now checks the order of sent texts.

## Cost
None on the disk or the air.

## What is left
Where the backup knows nothing of a text, the backup's own come first, since that is right for a backup that is given late to a replacement. So an older backup and then a newer one still list the newer texts first
if sender and recipient both began again from blank handsets, and for texts stored before texts kept their origin.
Two blank beginnings leave nothing that links the two sets of texts, so the rows are the same whichever came first, but for their times. Those are from the clocks of two handsets, and a blank one's may be wrong by any amount.
Restore the newest backup first. `two_backups_give_the_inbox_in_order_though_both_members_began_again…` in `forks.rs` is expected to fail, and shows that that order works.
