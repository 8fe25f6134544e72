# 249. A hidden search hid the new day's payments, and smaller faults of the till (TI7, TI11)
**State:** fixed. **Found by** a model, testing the till.

## How it showed
The search box hid with its words still in force. A search by sale number found nothing, numbers and tips were cut off, and a cancelled sale in doubt did not say so. `since_s=NaN`, and a code for 2^64 − 1, got 200. `harrow statement` lacked the opening balance.

## Cause
Each was an omission.

## Fix
The box stays while it has words, and ending the day clears it. The search takes a sale's number. The two inputs get 422. The command lists what the CSV does.

## Tests
`tests/browser/books.test.js` and `till.test.js`.

## Cost
None.
