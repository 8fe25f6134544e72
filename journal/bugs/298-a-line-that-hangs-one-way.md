# 298. A modem's line that took no commands was not reopened while it heard traffic
**State:** fixed.

## How it showed
A model, testing the fix for hung lines, dropped only the bytes towards the modem.

## Cause
Any message counted as an answer, even a packet that the modem had overheard.

## Fix
Only a reply to a command does.

## Tests
`a_packet_that_it_hears_is_no_sign_that_a_board_takes_commands`

## Cost
None.
