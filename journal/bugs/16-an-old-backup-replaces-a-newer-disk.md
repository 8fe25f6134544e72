# 16. An old backup replaced a newer, sound database with no warning
**State:** fixed.

## How it showed
A handset's `keys.toml` was moved away, and it was recovered with a backup. Its database, with a newer text in it, was set aside as damaged.

## Cause
Recovery took a handset with no keys to have no database worth keeping.

## Fix
A restore adds to the database (`daemon/src/restore.rs`). Received texts are joined, and an outbox is continued where the two agree.
The backup's wallet and till are taken only if the handset has no payment or sale of its own, and its takings are then carried over. A lasting trouble says what was left out.
Since that loses nothing, a handset in use takes a backup too. A database that another household or exchange left is kept as `node.redb.earlier-…`.

## Tests
`tests/browser/restoring.test.js`: "an old backup adds to a newer database…", and "a member recovers alone…". The first case was run again, and passes.

## Cost
A restore that adds texts gives the inbox new numbers, and brings back those that were deleted since the backup.

## Review
A second reader broke the merge in three ways, and all are mended.

- **A completed payment vanished from its payee's takings.** It was made while the handset was lost, and the blank one took it and sent the receipt. A backup then replaced the wallet,
  on the belief that such takings are fetched again, and they are not. The balance stayed right. Takings and their sale links are now carried over (`ledger/src/wallet/purse/restoring.rs`).
  Tests: "a late backup keeps a payment…" in `restoring.test.js`, which fails without it, and `a_backup_that_replaces_a_blank_wallet_keeps_its_takings_and_counts_each_once` in `lost_handsets.rs`.
- The payments of a housemate whose key was not on the handset did not count as its own, so a backup could replace them. The rows are asked now, and not a machine. This was found by reading.
- **A text was in the inbox twice,** if the backup held it and the blank handset had been sent it again. Texts were matched by when they arrived, and are now matched by origin. See bug 12 for the test.

No request can be paid twice by a merge, since a wallet that holds any request is never replaced. The texts that only the handset has are listed after the backup's,
so of two backups, restore the later one first.
