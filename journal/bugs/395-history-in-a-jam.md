# 395. A pending payment's certificate was fetched as upkeep (J4), and an urgent history was asked for without pause (J3)
**State:** fixed. **Found by** models, tracing `market-hour` and the troubled days.

## How it showed
A payer who had learned from the history that a payment was made did not ask for its certificate for nine hours. And a handset whose urgent history was queued asked seven witnesses again every ten minutes, all through a jam.

## Cause
The first query was hurried only for a later payment, and never for the one that it completes. The second had no backoff for jams.

## Fix
The certificate of a request that is pending is fetched at a payment's urgency. In a jam, each of the history's queries goes once an hour after its ninth try, as a check does.

## Tests
`a_pending_payment_that_the_history_shows_as_made…` and `in_a_jam_a_blank_handset_comes_to_ask…` failed first. The second counted 210 questions in six hours, and now allows 42.

## Cost
Such a query can be up to 90 minutes late after the jam has cleared. Neither change was measured alone on a whole day. An earlier trial of the first gained nothing on `market-hour`.

## What is left
While only texts are said to be jammed, a question for a receipt is repeated after one to three hours, and its queue can be longer. In valley 6 half of links' airtime in hours 19 to 22 was on copies that had arrived, which was 4% of all.
Waiting 12 hours there too would cost that much after each real loss, so it was not tried.
