# 376. A morning's takings are listed under the evening before
**State:** open. **Found by** a model, testing the till's fixes.

## How it showed
In Los Angeles, with an exchange whose days turn at midnight UTC, *Another day* gave 21.00 and 0.00 for 1.00 and 20.00. Release 0.4.0 did not.

## Cause
Since the fix of bug 243, a whole day goes under its first line's date. `harrow found --now` turns days at midnight UTC unless it is given `--midnight`.

## Fix
None was tried. Choosing a date's lines by their times would undo that fix. Days must be cut at the till's own midnight, and a wallet knows no time zone.

## Tests
`a_date_has_only_its_own_takings…` in `crates/daemon/tests/nodes/till.rs` is expected to fail.
