# 608. A request that was paid by its code kept its button
**State:** fixed. **Found by** a model, testing the pages in a browser.

## How it showed
The customer paid before the text came, and it then offered *Pay 4.50*.

## Cause
Any payment from before the text was taken for that of another sale with the same number ([387](387-pages-that-went-by-the-past.md)).

## Fix
A payment from the 12 hours before takes the button away. The page says when it was made, and does not call the request paid, which it cannot know.

## Tests
"a request that was paid by its code…" in `retries.test.js` failed before. The test beside it demanded the button for a payment that was seconds old. It now makes that a day old.

## Cost
A customer whose stall draws the same number and price twice in 12 hours must scan its code. A text that takes longer than that still has the button, under the warning.
