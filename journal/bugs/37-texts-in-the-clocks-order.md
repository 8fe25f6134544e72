# 37. After a clock went back, the page showed texts out of order, or hid a new one

**State:** fixed.

## How it showed
After a handset's clock was set back, a new text was sorted above the old ones. In a conversation of over 200 it was out of view. A request
to pay kept its button after it was paid.

## Cause
The page sorted by the clock's readings, and matched a payment to a request only if its reading was the later.

## Fix
Received texts already had numbers. Each text that is written now records how many had arrived by then (`written_after`), and the page sorts by those two.
A request is matched to a payment by the sale's number and the amount alone. Keeping each list in its own order would not do: it still puts a reply before the text that it answers.

## Tests
In `tests/browser/texting.test.js`: "a conversation keeps its order, and a paid request shows as paid, after the clock has gone back", and "a new text is in view in a long conversation".

## Cost
One more row on the disk for each text written. Texts written before this version are still placed among the received ones by the clock.
A "Please pay" that names no sale, which no till sends, is now a plain text with no button.

## Review
A second reader checked that a merged backup renumbers `written_after` together with the inbox. Nothing was changed.
Another found by running that it did not always: see [bug 88](88-two-backups-out-of-order.md).
