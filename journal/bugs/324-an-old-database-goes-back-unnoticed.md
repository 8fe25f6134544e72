# 324. A damaged database of format 1 or 2 went back a commit with no notice
**State:** fixed. Found by a model, testing the operator's tools, as a lead.

## How it showed
Zeroing some pages of those samples gave a database that opened as sound, with rows missing.

## Cause
Those versions committed in one phase, so redb took the damage for a commit that was cut short, and undid it.

## Fix
redb is shown every header as that of a two-phase commit, and so reports the damage. The repair takes whichever of the two commits has more rows.

## Tests
In `crates/daemon/tests/nodes/repairs.rs`: `a_ruined_page_in_any_released_format…`.

## Cost
A node of those formats whose last commit really was cut short, just before its upgrade, counts as damaged. A relay then starts empty and catches up.
