# 373. A new payment has no count on a replacement handset whose clock is behind
**State:** fixed. **Found by** a model, mending bug 315.

## How it showed
The *Home* tab has no count for a payment that came before the phone first opened the replacement's pages. The payment is listed. With a right clock it is counted.

## Cause
The browser keeps the old till's next tick, and ticks follow the clock. A mark that is ahead of the till is set to the till's next tick.

## Fix
The till gives the tick at which its disk began, as `first_tick`, and a mark that is ahead is set to that. Counting the open day was weighed, and not built: after a restore it would count payments that were seen.

## Tests
“a new payment is counted on a phone that comes to a replacement handset…” in `tests/browser/daily.test.js`. It moves the mark, and not the clock. The case of a clock that is behind was expected to fail.
A first fix used the tick of the last start. `a_replacement_knows_what_has_come_to_it…` failed with that, so the tick is saved.
