# 615. After a move to a new key, a repeated sale asked its customer again
**State:** fixed. **Found by** a model, testing repeats and restores on real processes.

## How it showed
The repeat had another number, and the customer paid twice.

## Cause
A request's number is a hash under the seller's present key ([494](494-a-repeated-sale-asked-twice.md)).

## Fix
It is under the account's first key. The handset saves what it derives from that when the words are entered.

## Tests
"a sale that is repeated after a move…" in `restoring.test.js` failed before.

## Cost
One small file. A thief who has the first key can foresee the number of a request, if they can also guess its `id`.
