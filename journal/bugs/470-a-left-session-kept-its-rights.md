# 470. A phone that was left at the till was locked only by its page (TI9)
**State:** fixed. **Found by** a model, testing the till.

## How it showed
The page asked for the PIN, but its session still read texts and paid.

## Cause
The handset could not tell a touch from a page's polling.

## Fix
Each request of a page says how long ago it was touched. After five minutes, by that word or by the handset's uptime, the session only sells, and no later word undoes it.
The list of what sells is the sell-only phone's. A timeout on every session was not built, since 0.4.0 promises programs twelve hours.

## Tests
`daemon/tests/nodes/doors.rs` holds every route against every kind of caller, and fails for a route that it lacks. It failed before the fix at the left till.
So did `the session of a till that was left only sells…` in `idle.test.js`.

## Cost
A left till chimes for payments, but not for texts, and lists no recent names. A phone that is off the Wi-Fi for five minutes needs the PIN, though it was in its owner's hand.
