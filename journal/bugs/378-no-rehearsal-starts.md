# 378. No rehearsal started from the founding's pages
**State:** fixed, before any release had it. **Found by** “an imported plan is rehearsed on this machine…” in `tests/browser/founding.test.js`.

## How it showed
The simulated air died with “members.csv: the file is empty”.

## Cause
A scenario's empty table had come to be refused. A rehearsal's valley has no members, and a table with no rows was written with no headings.

## Fix
Every empty table is written with its headings.

## Tests
That one, and `a_draft_with_empty_tables…` in `crates/scenario/tests/drafts.rs`.

## Cost
None.
