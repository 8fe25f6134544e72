# 133. A full till forgot a housemate's newest sale, and not its own oldest
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. One member of a shared handset had had 10,000 sales. A housemate opened their first, and the next sale deleted it while it was open. Its payment was listed with no sale.

## Cause
The handset kept 10,000 sales for the household, and dropped the one with the lowest tick. But each member has ticks of their own, and a sale takes the one after that member's last event, which may be long ago.

## Fix
Each member's till keeps 10,000 sales, as it does links, and drops only its own (`sell` in `crates/daemon/src/api/till.rs`). A sale's number need differ only from that member's others, since a link names its payee.
So several full tills cannot use the numbers up.

## Tests
`a_full_till_forgets_its_own_oldest_sale…`, in `crates/daemon/tests/upgrade.rs`, failed before the fix. The first case was run again on real processes.

## Cost
A handset keeps up to 10,000 sales for each member who sells, and reads them all for each request to a till. That time was not measured.
