# 124. A taking that came while the valley's date was ahead counted in the total of every day until that date
**State:** fixed, but the taking is counted once more when its date truly comes.

## How it showed
A tester of the clients found it, on real processes. The relays' clocks were three days ahead, a till took 40.00, and the clocks were put right. The 40.00 was in the till's *Today* on three days running.

## Cause
The day had a beginning and no end, so a taking with a later date fell in it.

## Fix
`Today` in `crates/daemon/src/api/till.rs` is one day long, for takings, refunds and the export alike. So each falls on exactly one of the relays' dates.

## Tests
`a_taking_that_is_dated_ahead_is_not_counted_on_every_day_until_then`, in `crates/daemon/tests/upgrade.rs`, failed before the fix. The first case was run again on real processes, and passes.

## Cost
None in speed or format.

## What is left
A taking stays on the date that the relays gave when it came. If that was wrong, the till shows it on that date, both when it was given wrongly and when it truly comes, and on no other.
Dating it afresh was weighed. But a date that was ahead and is put right looks to a till just like a true one that is set back for a while, and the second would then empty the day's total.
Its own clock cannot decide it either, since that may have been changed as well ([bug 119](119-the-days-refunds-by-the-wrong-clock.md)). `nor_again_when_that_date_truly_comes` is expected to fail.
