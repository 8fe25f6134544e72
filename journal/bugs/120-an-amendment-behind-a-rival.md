# 120. A withheld amendment came back with a backup, and applied to another member
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes. Out of reach, the steward admitted one member, raised their limit and made a backup. The handset was lost. On a blank one the steward admitted another member to the same vacancy, and then added the backup.
The limit came into force for the second member, who spent it.

## Cause
An amendment's signature covers its number, and not the amendments before it. A backup's log was merged with the disk's row by row, and a charter's file overwrote only the rows that it had. So the second amendment of one log followed the first of another.

## Fix
A log is extended only from one that agrees with it so far (`crates/steward/src/gossip.rs`). A backup loses its first amendment that differs from the disk's, and all later ones.
Where a charter's file differs from the disk, a relay or a handset drops whatever the file lacks, with the mark on withheld amendments, and fetches the rest again.

## Tests
`an_amendment_that_was_withheld_does_not_follow…` in `crates/daemon/tests/upgrade.rs` failed first. The first case was run again, and passes.

## Cost
None measured. No format changes. A signature that named its predecessor would also do, but would not let earlier charters open.

## Review
Another tester brought it back on real processes, by a repair. A ruined page left a gap in the desk's log, with withheld amendments beyond it, and one of those later followed a new amendment.
A node now drops at its start every amendment that its charter does not follow. `nor_does_one_that_a_repair_has_left_beyond_a_gap` failed first.

By reading, a repair that lost the mark on withheld amendments, and kept them, let them leave with no reservation, though a second desk might have used their numbers.
After a repair in which the mark may have been lost, the steward's handset now withholds its whole log, and releases it as relays are seen to hold it or have reserved it. Meanwhile it gives out no charter, and neither pays nor writes to anyone whom an amendment admitted.
So does any handset whose last amendment is a handover, since it may have been the desk. `a_desk_whose_repair_may_have_lost_the_mark…` failed first.
