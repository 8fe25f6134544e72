# 321. One ruined page of cached certificates dropped every kept audit
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
One page of a desk's copies of certificates was zeroed. No audit was left, and the notice did not mention them.

## Cause
The same unit as in [bug 320](320-audits-left-out-of-a-restore.md).

## Fix
An audit rests on no other row, so a repair keeps each that can be read. The notice names audits.

## Tests
In `crates/daemon/tests/nodes/added_backups.rs`: `a_damaged_desk_keeps_every_audit_that_can_be_read`.

## Cost
None.
