# 154. `--json` put spaces in place of some characters of a text
**State:** fixed.

## How it showed
A tester of the clients pointed it out, and a test on real processes bore it out. A text with DEL or a C1 control character in it came out of `harrow sent --json` with a space there.

## Cause
Commands replace control characters, so that another member's words cannot steer the terminal. That was done to JSON too, whose writer escapes only those below the space.

## Fix
In JSON they are escaped, and so in the file that `harrow receipt` prints.

## Tests
`json_gives_a_text_as_it_was_written…` in `crates/cli/tests/real_processes/commands.rs` failed first.

## Cost
None.
