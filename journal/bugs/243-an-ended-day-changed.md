# 243. An ended day took in later payments, and its export was not its screen (TI2, TI3, TI11)
**State:** fixed. **Found by** a model, testing the till.

## How it showed
11.11 that came after the end was under both *Today* and *Another day*. The export had the owner's own payment. Totals by server ignored refunds, and exported refunds named no sale. `?date=` took `may_be_incomplete` from today, and cut days at another midnight than *Today* did.

## Cause
Three readers each chose their lines: by ticks, by the clock in a zone, and by the statement's filter.

## Fix
All read one `Period` of whole days (`api/till/period.rs`). A day is on the date of its first line, in the zone asked for.

## Tests
The first test of `tests/browser/books.test.js`.

## Cost
`?date=` and `today=true` mean a little less than they did: see the changelog. A day still turns at the relays' midnight, which far from Greenwich can be in the daytime.
