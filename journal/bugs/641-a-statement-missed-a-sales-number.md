# 641. The till's statement found no sale by its number
**State:** fixed. **Found by** a model, testing the till.

## How it showed
`statement?till=true&search=` had no lines where the till had some.

## Cause
It searched only names.

## Fix
It also finds that sale's takings and their refunds.

## Tests
"a search for a sale's number…" in `retries.test.js` failed before.

## Cost
Such a search pairs all the till's takings.
