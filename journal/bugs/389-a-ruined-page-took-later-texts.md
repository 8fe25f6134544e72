# 389. One ruined page of old texts took every later one to that member, and those that were waiting
**State:** fixed. **Found by** a model, testing the keeper's tools on real processes.

## Cause
An outbox is known to its peer by positions, so a repair ended it at its first gap.

## Fix
Each lost text leaves a row with no words, under the life of the next that survived. That is safe, since a lineage and the recipient's record say only where a life's texts end.
Such a row is never sent, but is probed for. A recipient that had stored it acknowledges it. If one asks for it, the rest of that life's run is given up, and its writer is told.
A backup fills the gap if it shares a text beyond it, which shows that the two are one history.

Not built: sending on past a lost text of the same life. The recipient would then count that as stored, and acknowledge it to a backup.

## Tests
`crates/post/tests/salvage.rs`. Two of its three failed before. The random plays of `forks.rs` now let a text that was lost inside a gap be passed, and those behind it be given up.
Before, the repair dropped them all, which those plays allowed.

## Cost
*Given up* no longer says that a later text arrived. A backup that ends inside a gap is not added to that outbox, and the restore says so.
