# 67. After a full disk had room again, the payments made meanwhile were left out of the day's total
**State:** fixed.

## How it showed
A till's disk was full for an hour, and nobody restarted it. Once it had room, it called each payment of that hour an *earlier payment*, and left it out of the total for good.

## Cause
The driver builds the state machine afresh after a full disk, a step of the clock or a backup. The till took that moment for its start, and doubted all that was stamped before it.

## Fix
The driver already knows for how long its disk has kept its whole feed. It now tells each new machine when that time began (`Node::note_running_since`), and the till takes that for its start.
A disk that comes back with less begins the time anew.

## Tests
`a_machine_that_is_built_afresh_is_told…` in `crates/daemon/tests/driver.rs`, and `a_payment_that_was_made_while_the_tills_disk_was_full…` in `crates/ledger/tests/stories/sale_links.rs`.
The first case, the outside check's `disks_are_full`, was run again.

## Cost
None is known.
