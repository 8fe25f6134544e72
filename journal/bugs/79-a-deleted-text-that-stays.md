# 79. An unconfirmed text to a member who had left was said to be deleted, and stayed
**State:** fixed.

## How it showed
In the outside check's `requests_about_one_who_has_left`, which breaks T5. `/v1/texts/move` answered `moved: 1, undelivered: 0`, and the text was still listed. When the steward let that member come back, it was delivered.

## Cause
`move_seen` in `api/texts.rs` counted such a text as moved, and `Outgoing::move_to` moves only those that are acknowledged.

## Fix
The answer counts it as undelivered, as the page always did. It cannot go, since the member may come back and later texts follow it.

## Tests
"a text to one who has left is either deleted or said to stay" in `tests/browser/growth.test.js`.

## Cost
None.

## Review
A second reader held the count against `Outgoing::move_to` for delivered, overtaken and unconfirmed texts, and they agree.
