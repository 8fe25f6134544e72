# 651. A relay with half a day waiting drew pieces like one with two hours
**State:** fixed. **Found by** a model tracing jammed days, in [416](416-what-still-jams.md).

## How it showed
At hour 14 of `market-hour` in valley 71, one relay held 896 pieces, and no other held 100.

## Cause
The scale of backlogs ended at 58 s, or at 11.5 s where only the ledger's parcels were jammed. A relay whose reserve was going did not tell its backlog at all.

## Fix
While no market is on, a relay also tells the depth of a long backlog, in doublings (`airtime/scarcity.rs`). [650](650-a-batch-for-each-late-payment.md) has its gain alone.

## Test
`a_relay_with_half_a_day_waiting_is_heard_to_be_dearer…` finds both as dear on the code before the fix.

## Cost
Frames have changed: one bit from a relay that is more than busy, and three more behind a long backlog.
