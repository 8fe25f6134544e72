# 309. A modem's line that hung was never opened again
**State:** fixed. Found by a model, reading the code against outside sources.
## How it showed
Over a TCP line that stayed open and carried nothing, a text still waited after 50 minutes.
## Cause
The port was opened again only when a read failed. An idle handset did not even notice the silence.
## Fix
Whatever the driver says is owed some reply. After 15 s with none it drops the line, and the reading thread closes the port and opens it again.
## Tests
`a_line_that_stays_open_and_carries_nothing_is_opened_again` in `crates/radio/tests/kiss.rs`. It was not tried on hardware.
## Cost
The reading thread wakes every two seconds.
## Other options
Dropping the line at the first missed answer was not built: opening a serial port restarts some boards, which could then never come up in time.
