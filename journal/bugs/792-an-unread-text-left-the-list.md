# 792. An unread text left a busy stall's list
**State:** fixed. **Found by** a model, testing the pages in a browser.

## How it showed
After 200 requests by radio to others, the tab still counted a customer's text, and no row led to it.

## Cause
The page lists the newest 200 conversations, and counts unread texts among the newest 2,000 received.

## Fix
Every conversation that is counted is listed.

## Test
"an unread conversation is listed however many newer ones there are" failed first.
