# 637. `proceed` counted questions that never left the desk
**State:** fixed. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
A restored desk ran for 40 minutes with its modem unplugged. Told to proceed just after it was plugged in, it forked the charter with every relay in reach.

## Cause
[334](334-a-mistaken-proceed.md) counted a question when it was queued.

## Fix
Only those count that were asked since the radio last began to answer.

## Tests
`nor_over_one_that_they_were_asked_for_only_while…` uses the new call, so it could not be run before. The finder's script failed before, and passes.

## Cost
After a modem has stalled, `proceed` waits for four more questions to each silent relay.

## What is left
A desk whose radio is still unplugged can proceed, as one that is cut off can in 334.
