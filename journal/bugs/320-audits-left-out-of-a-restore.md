# 320. A backup that was added to a desk in use left out its audits, and did not say so
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
A desk was recovered from words, and given its backup an hour later. It said that the backup was restored, and listed no audit.

## Cause
All the desk's tables were one unit, taken only by a disk that had none of them. One relay's report was enough.

## Fix
Audits, notices and the list of those yet to join are merged row by row. Only what the relays can tell again is still one unit. Audits that the steward did not seal are said to be left out.

## Tests
In `crates/daemon/tests/nodes/added_backups.rs`: `a_desk_that_is_in_use_gains…` and `audits_that_the_steward_did_not_seal…`. One more is in `desk_files.rs`.

## Cost
A restore that adds audits renumbers the desk's own. It may leave more than 40, since it takes nothing away.
