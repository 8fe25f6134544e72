# 163. A backup could hand the stewardship over to a key that was lost with the handset
**State:** fixed.

## How it showed
A tester of the operator's tools found it by reading. A test showed that a backup brings back a withheld change of the steward's own key. A desk that has only the old key works to release that, and the new key is in no backup, so the exchange would be left with no steward.

## Cause
A backup kept every withheld amendment.

## Fix
Restoring leaves out a withheld handover to the handset itself (`drop_withheld_rekeying` in `steward/src/gossip.rs`). If it had gone out, it comes back from the relays. So the guide now has the steward copy `steward.key` before signing.

## Tests
`a_backup_does_not_bring_back_a_withheld_change_of_the_stewards_own_key`, in `daemon/tests/upgrade.rs`, fails without the fix.

## Cost
The steward signs the change again. If its number had been reserved, the desk first needs `proceed`, as a blank one does ([13](13-forked-charter.md)).
