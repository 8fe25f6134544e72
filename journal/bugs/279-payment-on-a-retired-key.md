# 279. A payment on a retired key stayed pending
**State:** fixed.

## How it showed
A model, testing the desk, paid on the old handset after a move.

## Cause
A request was refused only for a curb or for want of funds.

## Fix
A handset that knows its key to be retired turns a payment away with an error, and records nothing.

Ending it as *refused* in the ledger was tried first. That is untrue of a repeat whose first try was paid, and a retired key cannot find out.

## Tests
`tests/browser/desk.test.js`.

## Cost
None.
