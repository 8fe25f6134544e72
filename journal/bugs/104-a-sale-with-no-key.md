# 104. A sale stopped a handset from which the seller's key had been taken
**State:** fixed.

## How it showed
In a review. A handset refuses a charter that does not list one of its keys, and advises taking that key out of `keys.toml`. Once that was done and the charter taken, a sale in that member's session made the node panic.

## Cause
The API keeps its list of members until the process ends, while the machine is built afresh from the file. The till took the two to agree.

## Fix
The sale is refused, with advice to restart the handset.

## Tests
`a_sale_for_a_member_whose_key_has_been_taken_out_does_not_stop_the_handset` in `crates/daemon/tests/upgrade.rs` is the first case.

## Cost
None.

## Review
A second reader found no hole, by reading.
