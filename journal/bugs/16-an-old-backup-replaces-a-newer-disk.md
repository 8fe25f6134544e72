# 16. An old backup replaced a newer, sound database with no warning
**State:** fixed.

## How it showed
A handset's `keys.toml` was moved away, and it was recovered with a backup. Its database, with a newer text in it, was set aside as damaged.

## Cause
Recovery took a handset with no keys to have no database worth keeping.

## Fix
A restore adds to the database (`daemon/src/restore.rs`). Received texts are joined, and an outbox is continued where the two agree.
The backup's wallet and till are taken only if the handset has no payment, sale or new taking of its own. A lasting trouble says what was left out.
Since that loses nothing, a handset in use takes a backup too. A database that another household or exchange left is kept as `node.redb.earlier-…`.

## Tests
`tests/browser/restoring.test.js`: "an old backup adds to a newer database…", and "a member recovers alone…". The first case was run again, and passes.

## Cost
A restore that adds texts gives the inbox new numbers, and brings back those that were deleted since the backup.
