# 124. A taking that came while the valley's date was ahead counted in the total of every day until that date
**State:** fixed.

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
The till's day is now a saved range of ticks: see [till-answers](../till-answers.md). A disk that has no saved day yet, as just after an upgrade, still goes by dates once.
`a_taking_under_a_false_date_counts_on_the_day_when_it_came_and_on_no_later_one` has taken the place of the expected failure.
