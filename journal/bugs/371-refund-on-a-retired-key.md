# 371. A refund on a retired key stayed pending
**State:** fixed. **Found by** a model, mending bug 279.

## How it showed
After a move to a new key, the old handset recorded a refund that waited for its witnesses.

## Cause
Only a payment was checked for a retired key.

## Fix
A new refund gets the same check, before and after it waits for its terms. A repeat still gets its first answer.

## Tests
`a_refund_on_a_retired_key…` in `crates/daemon/tests/nodes/till.rs`.

## Cost
None.
