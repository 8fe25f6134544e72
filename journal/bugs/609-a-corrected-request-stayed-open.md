# 609. A corrected request did not cancel the wrong one after a reload
**State:** fixed. **Found by** a model, testing the pages in a browser.

## How it showed
The answer to the correction was lost. Sent again, it left both sales open.

## Cause
The page looked only at the last sale of a chain of corrections.

## Fix
It cancels every one that still waits, but for the one that is being asked for.

## Tests
"a corrected request that is sent again…" in `retries.test.js` failed before.

## Cost
None.
