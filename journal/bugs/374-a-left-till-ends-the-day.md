# 374. A till that was left ended the day and showed notes with no PIN
**State:** fixed in the pages. **Found by** a model, testing the till's fixes.

## How it showed
*Export* and *End the day* worked, `#/code-` showed the balance, and the steward's pages opened under `#/till`.

## Cause
The lock judged only by the start of the address.

## Fix
Those two buttons lock a till that was left, and it hides the notes. Only the exact views of the member's pages are spared.

## Tests
“a till that was left hides its customers' notes…” in `tests/browser/idle.test.js`.

## Cost
The session itself keeps its rights until the page locks. Only a phone that is paired to sell is restricted by the handset.
