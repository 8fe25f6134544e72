# 724. A request counts a part that was refunded, and loses its button
**State:** fixed for payments from format 16 on, which have their `seq`. **Found by** a model, testing the till on real processes.

## How it showed
A customer paid 4.00 of 10.00, had it back, and paid 6.00. The till said that 4.00 was owed. Their page said that their payments came to 10.00, and had no button.

## Cause
`markRequests` in `member/texts.js` takes off no refund.

## Fix
None has been tried. A refund names its payment by number, and the API gives no number for a payment out, so the page cannot match the two until it does.

## Test
"a request keeps its button while a refunded part…" in `refunds.test.js` is expected to fail.
