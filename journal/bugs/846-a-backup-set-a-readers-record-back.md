# 846. Getting deleted texts back set the reader's record back
**State:** fixed.

## How it showed
A model, testing the core. A reader deleted a conversation and restored her backup on the same handset. The writer's next text that waited across a restart was held, and then given up.

## Cause
`add_backup` took the disk with the last undeleted text for the later one.

## Fix
The two records decide: the one that knows the other's latest, or else has the higher tenure. The inboxes count only where that is a tie.

## Tests
`a_reader_who_gets_deleted_texts_back_from_a_backup_holds_up_no_text`. The random play of delivery deletes texts too.
