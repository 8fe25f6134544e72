# 511. `harrow audit` accused honest members if the folders were copied at different times
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
One ward's folders were copied two hours before the other's. A member who had been paid from the first ward meanwhile, and had spent it, was said to stand at `-2190`, below their limit.
The simulator showed two more of the kind: a missing number and a passed limit for the payer, and a balance for a member who had settled up and left.

## Cause
The audit took the disks for one moment. But a vote may rest on another ward's voucher, and a payee's ward holds a certificate without the payer's earlier ones.

## Fix
`ledger/src/audit/skew.rs` asks of each gap and balance whether older disks could explain it:
- by sums that three of the member's witnesses know another ward to have paid, beyond what the audit counted;
- by orders that none of their signers' disks holds;
- for a leaver, by a ward of which fewer than three disks hold the leaving.

If so the audit is incomplete, and names the ward to copy again. Otherwise it accuses as before. Findings write amounts as members do.

Counting the vouchers as takings would have cleared the member, but the listed balances would be wrong under the verdict *in order*.

## Tests
`crates/sim/tests/steward/copies.rs`. All four failed before the fix.

An old note said that a batch which is stamped far ahead makes the desk report a gap. `the_desk_sees_no_gap_where_batches_are_stamped_far_ahead` now tries that. It passed with no change, since the desk asks each witness for all that it holds.

## Cost
During trade a round of copies can be incomplete again. Copy them at a quiet hour, or audit from the desk.
