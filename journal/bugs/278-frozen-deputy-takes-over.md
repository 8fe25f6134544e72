# 278. A frozen deputy's handset took the stewardship
**State:** fixed.

## How it showed
A model, testing the operator's tools, froze the deputy, and took over from that handset.

## Cause
An appointment outlived a freeze and a move.

## Fix
The desk signs a dismissal after either. The charter's rule for a takeover is unchanged, since logs that hold such a takeover must still be valid.

## Tests
`tests/browser/desk.test.js`.
What remains is expected to fail in `a_frozen_deputy_cannot_take_over…`.

## Cost
A thawed deputy must be named again. A thief who takes over before the dismissal is out still succeeds.
