# 326. An added backup changed the lists with no sign in the feed
**State:** fixed. Found by a model, testing the clients.

## How it showed
A program that followed the feed never learnt of a text that a backup brought.

## Cause
A restore wrote rows and no notice.

## Fix
The feed skips a number in the same transaction, which is already the sign to read the lists afresh. Notices for the restored texts and takings were ruled out, since a program would act on them again.

## Tests
In `crates/daemon/tests/nodes/added_backups.rs`: `a_backup_that_adds_to_the_lists_makes_the_feed_skip_a_number`.

## Cost
While a housemate is locked, a follower cannot tell the gap from a notice of theirs.
