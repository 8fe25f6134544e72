# 633. A request that was paid with a tip, or in parts, kept its button
**State:** fixed. **Found by** a model, testing the pages in a browser.

## How it showed
The customer paid 5.00 for 4.50, and was still offered *Pay 4.50*.

## Cause
The page looked for one payment of exactly the price.

## Fix
It also adds up the payments for that sale, says what they come to, and drops the button once they cover the price.

## Tests
"a request that was paid with a tip…" in `retries.test.js` failed before.

## Cost
None.
