# 138. A leaving was shown as in force while another ward could still pay the member
**State:** fixed.

## How it showed
A tester of the core suspected it from the code, and the simulator bore it out. A ward that was cut off from the desk certified a payment to a member whose leaving had been *in force* for two hours.
No money was stranded. The desk waits for six witnesses of every ward before the member has left, and it then showed the sum, so that the member could stay and settle it. The status was what was false.

## Cause
The desk counted only the witnesses of the member's own ward, but it is the payer's ward that refuses a payment.

## Fix
The start of a leaving is in force once six witnesses of every ward hold it, as many as the check that ends it needs (`crates/steward/src/desk/mod.rs`).

## Tests
`a_leaving_is_not_in_force_while_another_ward_can_still_pay_the_member` in `crates/sim/tests/steward.rs`.

The same tester asked whether the steward can replace the only relay that the desk hears while it is alive. That works as it was, since the old relay takes the desk's word to any relay without a proof.
`the_steward_replaces_the_only_relay…` in `crates/sim/tests/steward/reach.rs` now holds it to that.

## Cost
The desk asks every seat of every ward for one more report at each leaving. With two relays of any ward down, the leaving is not shown as in force.

## Review
Another tester found this kept on real processes, and found its mirror: the undoing of a leaving was shown as in force while a ward that had missed it still refused to pay the member.
It now takes five witnesses of every ward. The test above has that case too, which failed first.
