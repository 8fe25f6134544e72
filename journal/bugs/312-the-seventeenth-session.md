# 312. The seventeenth session ended the first
**State:** fixed. Found by a model, testing clients.
## How it showed
Of 20 `harrow pay --wait` at once, 4 were told that the handset was locked, and the member's page got 423. It repeated before the fix.
## Cause
A member had 16 sessions at most, and the oldest made way even while in use.
## Fix
The bound is 1,024, and the least recently used makes way.
## Tests
`commands_that_run_side_by_side_end_neither_the_pages_session_nor_each_others` in `crates/daemon/tests/secrets.rs`.
## Cost
At most 48 kB for a member.
## Other options
Refusing to unlock at the bound would let killed commands lock a member out for 12 hours.
