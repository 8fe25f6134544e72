# 144. A modem that restarted and was retuned within a minute kept its default power and delays
**State:** fixed.

## How it showed
Two testers found it by reading. The simulated radio ignores those settings, and no hardware has been tried.

## Cause
A restart was noticed only if the modem's tuning was wrong at the next check.

## Fix
The three settings are also sent with the first message after every ten minutes (`crates/radio/src/kiss/modem.rs`). So they can still be wrong for that long.

## Tests
`a_board_that_is_only_ever_retuned…` in `crates/radio/tests/kiss.rs` failed first.

## Cost
Three short messages on the serial line every ten minutes.
