# 794. A test counted the desk's answers to alarms as a village's asking
**State:** fixed, in the test. **Found by** `a_village_does_not_keep_asking_for_a_notice…`, once the crates were numbered 0.5.0.

## How it showed
Handsets sent 386 frames in 18 hours after another village's notice, and 332 without it. The test allows fewer than 40 more.

## Cause
It counted the steward's handset, which is not in the village. That sent 95 frames against 53, in twelve exchanges with relays against six.
By their sizes and order, those are alarms, each with its acknowledgement and a question. Why the relays raised them was not traced.
All other handsets sent 291 against 279, and only four of those frames were pulls.

## Fix
The count leaves out the desk, with the same limit, scenario and seed. A new assertion is that after two hours the desk sends no frame as long as its notice.

## Test
The same, in `crates/sim/tests/steward/repair.rs`. It has not been tried against a planted bug.
