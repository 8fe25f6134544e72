# 146. A sale ten minutes old was shown as cancelled once the till's clock was put right
**State:** fixed.

## How it showed
A tester who was trying to break other fixes found it on real processes. After a night in which the clock stood still, yesterday's sale was also still waiting.

## Cause
The twelve hours were counted between two readings of the till's own clock, as in [bug 119](119-the-days-refunds-by-the-wrong-clock.md).

## Fix
A sale keeps the date by radio at which it was opened, and lapses by that date. While the till has no date, or if the sale was opened without one, it goes by the till's clock as before.

## Tests
`a_sale_lapses_by_the_relays_date…` in `crates/daemon/tests/till.rs` failed first. The first case was run again, and passes.

## Cost
One more step of the disk's format. A till that restarts out of reach with a wrong clock still takes *today* from that clock until a relay gives the date.

## Review
The fix at first kept every sale open while the till had no date. Another tester found that each restart then put old sales back in the list for a while, even one whose cancellation had been answered.
That rule is gone, and a cancellation is saved whether or not the sale has lapsed. The test's line that demanded the first rule now demands this one, and the tester's case passes.

## What is left
Nothing. A lapse is now saved, and the till's clock counts only since its start: see [till-answers](../till-answers.md).
`with_no_date_a_sale_lapses_only_by_the_time_that_the_till_has_run` has taken the place of the expected failure.
