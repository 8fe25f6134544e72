# 328. `harrow sign-release` signed with a key that was not the steward's
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
After two slips and a handover to the first, every handset refused the file.

## Cause
The command read only the charter's file, and otherwise took the newest key.

## Fix
It reads the database's amendments too, and signs with the key in office or refuses.

## Tests
In `crates/daemon/tests/nodes/releases.rs`: `a_release_is_signed_with_the_key_that_is_in_office_or_not_at_all`.

## Cost
None.
