# 50. The steward's pages never locked, and a member's came back unlocked
**State:** fixed

## How it showed
The steward's pages were still open after three idle hours. So was a member's page that the phone had unloaded and shown again.

## Cause
Only the member's pages watched for idleness, and they counted from the page's loading.

## Fix
The last touch is kept beside the session, and both sets of pages check it before they show anything, at each touch, and every second. A till is
spared only if it was in sight before the page went idle. Locking clears the page before it waits for the handset.

## Tests
`tests/browser/idle.test.js`, which has the first cases.

## Cost
The steward enters the PIN again after five idle minutes, even while an audit runs.

## Review
A second reader read the idle check for reloads, a clock that is set back and a till's address, and found no way past it. No new case was played.
Another went back in the browser's history to the till after an idle hour, and found the page locked.
