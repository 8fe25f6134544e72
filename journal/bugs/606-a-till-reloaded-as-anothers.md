# 606. An open till reloaded as another stall's
**State:** fixed. **Found by** a model, testing the pages in a browser.

## How it showed
The phone joined another Wi-Fi, or scanned a housemate's code. Within seconds the tab sold for that member.

## Cause
A refused page reloads, and forgot whose it had been.

## Fix
A tab remembers its member. It opens another's pages only after their PIN, a pairing, or a tap on *Go on as…*, and goes back by itself when the first handset does.

## Tests
"an open till does not turn into another stall's…" in `phones.test.js` failed before. It moves a phone between two access points.

## Cost
One tap for a helper who changes stalls.
