# 223. An old backup's payment lapsed while its history was only out of reach
**State:** fixed.

## How it showed
A model found it by reading the documents. With three witnesses that lack the history and two that are dead, the request lapsed for good.

## Cause
The reader gave numbers up for lost once three of five lacked them.

## Fix
They are lost only if five lack them. Otherwise the device goes on, and keeps the request out of line while it asks again. It ends as its order did, or is held if there was none. With five that lack it, two witnesses' word could be two lies, so it still lapses.

## Tests
`an_old_request_learns_its_outcome_once…`. Two cases of `with_fewer_an_old_request_lapses…` now wait, and end once the dead are back.

## Cost
The request stays pending, and the handset repeats its question with a backoff, until those witnesses are back or replaced.
