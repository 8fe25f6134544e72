# 322. A ruined first sector lost a handset's whole database
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
With its first 512 bytes zeroed, a handset started with none of its six texts, though their pages were sound.

## Cause
Pages were reached only from the two commit slots, and both are in that sector.

## Fix
If neither slot leads to a row, the file is searched for leaves of table definitions. Their links carry checksums. The whole one with the highest count of commits is taken, as a disk that may be old.

## Tests
In `crates/daemon/tests/store.rs`: `a_ruined_first_sector_loses_no_row`.

## Cost
The notice still says that something may be lost, since nothing shows that the commit was the last.
