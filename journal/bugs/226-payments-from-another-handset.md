# 226. The pages misread payments that another handset had made
**State:** fixed.

## How it showed
A model, testing the member's pages. After a recovery every earlier payment said that its payee had left, and its line led to an error. A request that had been paid had its button again, with no warning. Nor was there a warning under a payee's former name.

## Cause
Payments that were read from the history were all called `unreceipted`, and only the statement had them. The warning compared names.

## Fix
Such a payment is `completed` unless the handset is still seeing it to its payee, or the payee has left. Its line names its sale and is no link. The chat and the warning count it, and leave former names to the API. A forgotten payment is still missed under a former name.

## Tests
"a payment that an old disk has forgotten…" in `lost.test.js`. The former name has no test of its own.

## Cost
One more call from those two pages.
