# 376. A morning's takings are listed under the evening before
**State:** fixed. **Found by** a model, testing the till's fixes.

## How it showed
In Los Angeles, with an exchange whose days turn at midnight UTC, *Another day* gave 21.00 and 0.00 for 1.00 and 20.00. Release 0.4.0 did not.

## Cause
Since the fix of bug 243, a whole day goes under its first line's date. `harrow found --now` turns days at midnight UTC unless it is given `--midnight`.

## Fix
Each line is saved with its date, and a date has the part of each day that falls on it. Those dates never change, so the fix of bug 243 stands. The sums of archived lines are kept by the quarter of an hour, which parts any two zones.
`harrow found --now` takes the computer's own midnight.

## Tests
`a_date_has_only_its_own_takings…` in `crates/daemon/tests/nodes/till.rs` was expected to fail. `days_turn_at_the_founders_midnight` is new.

## Cost
About 7 bytes a line. In an exchange that was founded with another zone's midnight, *Today* still turns then, as in 0.4.0.
