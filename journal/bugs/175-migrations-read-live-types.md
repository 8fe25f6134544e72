# 175. Old migrations read the live types
**State:** fixed.

## How it showed
A model, reading the code. Nothing had broken yet.

## Cause
Three rewrites decoded old rows with `Keyed`, `Order`, `Taking` and their like. A new field in any of those would have made old databases and backups unreadable. The archives of format 14 also came from a build some hours before the release.

## Fix
Each rewrite has its own types. The archives of format 14 were written again by the release, `c606baf2`.

This showed that three stories built their "format 2" locks with a kind of mark that format 2 never wrote. They now use the old kind.

## Tests
`daemon/tests/nodes` opens every archive, and `real_processes::upgrades` now resumes those of format 14 too. No test fails without the change until a live type changes.

## Cost
None.
