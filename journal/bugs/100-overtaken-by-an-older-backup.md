# 100. After two backups, a recipient turned down a sound text as overtaken
**State:** fixed, but for what is left of [bug 88](88-two-backups-out-of-order.md).

## How it showed
In a review. A member restored an older backup, and then a newer one from a replacement. A sender who had lost nothing wrote to them, and restarted before the text was acknowledged. It was never delivered, and the sender was told that it was overtaken.

## Cause
The merge took whatever only the handset knew to be later than the backup. So a life from long ago, which no proof still names, counted as the sender's latest, and the sender looked like an old disk ([bug 38](38-texts-from-old-backups.md)).

## Fix
The merge orders such lives by the relays' date, as bug 88 describes.

## Tests
`a_text_is_not_called_overtaken_by_those_in_its_recipients_older_backup` in `crates/post/tests/hostile/forks.rs` is the first case.

## Cost
That of bug 88.

## Review
A second reader found no hole, by reading.
