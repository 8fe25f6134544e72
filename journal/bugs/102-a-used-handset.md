# 102. A used handset showed its last owner's texts to whoever was recovered on it
**State:** fixed.

## How it showed
In a review. A handset's `keys.toml` was moved away, and a member of another household was recovered on it with no backup. The old database stayed in use, so `/v1/feed` gave them its texts and takings, their backups carried its rows,
and its sales kept a later backup's payments out. The feed likewise showed a member who had recovered alone the texts of the housemate whose key was missing.

## Cause
The database was checked only if a backup was given, or the handset was called the first. And the feed was not filtered for a caller who could see every member whose key was on the handset.

## Fix
Every recovery sets aside a database that another household or exchange has used, as `node.redb.earlier-…`. Payments, takings and sales count as signs of use, since a blank handset may hold those before it has a row for the account.
A damaged one is now tried out as it is repaired, as at any start. The feed always leaves out a text or a taking whose recipient the caller cannot see.

## Tests
`whoever_is_recovered_on_a_used_handset_is_shown_nothing_of_its_last_owner` in `crates/daemon/tests/upgrade.rs` is the first case.

## Cost
None.

## Review
A second reader found no hole, by reading.
