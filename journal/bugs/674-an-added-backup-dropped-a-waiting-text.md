# 674. An added backup's waiting text neither arrived nor was given up
**State:** fixed. **Found by** a model, testing backups on real processes.

## How it showed
A text waits in a backup. Its writer recovers blank, writes to the same member, and adds the backup. The first text was in no list at either end, nor was anything else that the backup had sent that member.

## Cause
A reader knows an outbox by positions, so two branches cannot be joined. The backup's was left out.

## Fix
A branch whose texts have all ended needs no positions, and is set aside in a table of its own, where it is still listed. If the backup's has texts waiting, it becomes the outbox, and the reader says how each ends.
If both have, the backup's is still left out, and the member is told to add it again. Calling its waiting texts given up would be a guess, since the lost handset may have delivered them.

## Tests
`a_backup_that_is_added_after_a_new_text…` and `and_sends_one_that_nothing_has_overtaken` failed first. `a_backups_waiting_text_is_left_out_only_while…` came with the fix.
`a_text_that_a_backup_has_no_place_for…` demanded that the text be left out, and is now `a_text_of_another_branch…`.
The plays of `forks.rs` now hold the texts that are set aside to their order too, but for one whose row a ruined page took while it was aside.

## Tried
Listing the two branches by their clocks. The plays of `forks.rs` set clocks back, and listed a new text before an old one.

## Review
A second model found a text listed twice if it was on both branches under one id. It is now listed once: `and_lists_once_a_text…` failed first. If the backup's try is still waiting, that is the one kept, even if the other had been deleted.
