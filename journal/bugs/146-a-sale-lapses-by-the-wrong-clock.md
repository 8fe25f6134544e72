# 146. A sale ten minutes old was shown as cancelled once the till's clock was put right
**State:** fixed.

## How it showed
A tester who was trying to break other fixes found it on real processes. After a night in which the clock stood still, yesterday's sale was also still waiting.

## Cause
The twelve hours were counted between two readings of the till's own clock, as in [bug 119](119-the-days-refunds-by-the-wrong-clock.md).

## Fix
A sale keeps the date by radio at which it was opened, and lapses by that date. It stays open while the till has no date. One that was opened without a date, or by an earlier version, goes by the till's clock as before.

## Tests
`a_sale_lapses_by_the_relays_date…` in `crates/daemon/tests/till.rs` failed first. The first case was run again, and passes.

## Cost
One more step of the disk's format. A till that restarts out of reach with a wrong clock still takes *today* from that clock until a relay gives the date.
