# 617. A cancelled sale that is repeated on a blank handset waits again
**State:** open. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
The till says `waiting`, and the customer's last text says not to pay. No money moves, and the sale lapses in 12 hours.

## Cause
Only the lost disk and the customer's inbox know of the cancellation.

## Fix
A backup that has the cancellation now brings it, whenever it is added ([600](600-a-second-backup-unpaid-a-sale.md)). Without one there is none.

Take two histories, in which the lost handset did and did not cancel. The blank disk and all that the witnesses hold are the same in both, and so is the customer's ack of the repeated text. The first wants `cancelled`, and the second `waiting`.
Sending the request as a new text would make both ends agree, and would ask twice in the second ([494](494-a-repeated-sale-asked-twice.md)). Only a new question to the customer's handset, whether it has stored a text with a given key, parts the two.
That was not built: the till would have to say something until the customer was in reach.

## Tests
"a cancelled sale that is repeated on a blank handset…" in `restoring.test.js` is expected to fail.

## Cost
None.
