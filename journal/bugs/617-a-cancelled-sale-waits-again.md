# 617. A cancelled sale that is repeated on a blank handset waits again
**State:** partly fixed. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
The till says `waiting`, and the customer's last text says not to pay. No money moves, and the sale lapses in 12 hours.

## Cause
Only the lost disk and the customer's inbox know of the cancellation.

## Fix
A backup that has the cancellation brings it, whenever it is added ([600](600-a-second-backup-unpaid-a-sale.md)).
A withdrawal's idempotency key is now derived from its request's. A handset that gets a repeat of a withdrawn request answers with a text under a third key, and the till then cancels the sale.
A flag in the ack was weighed. An ack is cumulative and may be lost, so the flag would need its own retransmission, which a text has already.

## Tests
"a cancelled sale that is repeated on a blank handset is cancelled once…" in `restoring.test.js`.

## Cost
One automatic text in the customer's name for each such repeat. No frame has changed.

## What is left, and why no fix is possible
The till says `waiting` until that answer has come: "…is cancelled before its customer answers" is expected to fail.
Take two histories, in which the lost handset did and did not cancel. The blank disk and all that the witnesses hold are the same in both. The first wants `cancelled`, and the second `waiting`.
To withhold the answer, a replacement would have to refuse every request to a customer who is out of reach.
