# 472. A helper's phone sold for the wrong member
**State:** fixed. **Found by** a model, testing the pages.

## How it showed
A sell-only page went on selling after its phone had joined another handset's Wi-Fi. A paired phone that scanned a housemate's code opened the first member's till.

## Cause
The page never said whose till it showed. A code was read only after a 401.

## Fix
A sell-only page names its seller in `Harrow-Seller`, and a handset refuses it unless the phone is paired to sell for them. The page shows that name, and forgets any earlier session.
A code is always honoured, and the phone's earlier pairing ends.

## Tests
The last two of `phones.test.js` failed before the fix.

## Cost
A used card that is scanned again asks to pair, and *The code does not work* leads on to the pages.
