# 07. A stolen key spent the whole limit after the account had been moved
**State:** fixed.
## How it showed
A thief submitted a batch while the account was frozen, and it was turned down. Once the steward had moved the account to a new key, the same batch was certified.
## Cause
A witness remembers which batches it has verified, and did not verify them again when the keys changed.
## Fix
It remembers the charter's edition with each. A batch is verified again under any other edition, both when it is heard and just before the vote, since a tour can wait in a queue (`witness/hearsay.rs`).
## Tests
`a_batch_that_was_turned_down_under_a_freeze_gets_no_vote_once_its_key_is_moved` in `crates/ledger/tests/stories/dodged_curbs.rs`, which is the first case.
## Cost
One or two more signature checks for each batch that is in use across an amendment. Not measured.
## Review
A second reader followed each way by which a batch reaches a vote: a tour, a queue and a waking witness's papers. Each checks it against today's keys. Nothing was found.
