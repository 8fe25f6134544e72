# 510. The offices of steward and deputy followed whoever was first in a household
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
- A deputy left the exchange, and their housemate took the stewardship. The log then named the housemate as the deputy.
- A steward let a former housemate come back. That locked her out, and his old PIN opened the desk.
- A steward left a shared handset. His backup then came back without the steward's key, and said nothing.

## Cause
An appointment names a handset. The member was worked out afresh each time, as the first of that household who had not left.

## Fix
`charter/src/stewardship/offices.rs` replays the log. An appointment goes to the handset's candidate at that amendment, and stays there.
- The desk does not record that the steward has left until they have handed over. While they are leaving, their housemate can make a slip.
- Leaving ends a deputy's appointment.
- A log of 0.4.0 may have a steward who left in office. The housemate who has the desk keeps it, until that steward comes back.
- A restore takes the key from any maker of the backup who has held that desk, and says so if it leaves one out. A leaver's words bring back a key that was made from them.

Naming the member in the amendment was weighed. Logs of 0.4.0 would still need the replay, so there would be two rules.

## Tests
`crates/daemon/tests/nodes/recovery/offices.rs`, and `a_steward_who_shares_a_handset_does_not_leave_before_handing_over`. Each failed before the fix.

## Cost
No frame or saved type changed. A steward who leaves must now hand over to their housemate.
If 0.4.0 appointed a handset while its first member was leaving, and that member then stayed, the office is now read as the next member's.
