# 278. A frozen deputy's handset took the stewardship
**State:** fixed.

## How it showed
A model, testing the operator's tools, froze the deputy, and took over from that handset.

## Cause
An appointment outlived a freeze and a move.

## Fix
The desk first signed a dismissal after either. A desk that went off the air ten seconds after the freeze left the thief free to take over.
It now signs the dismissal first (`Desk::prerequisite`), so every log that has the freeze has the dismissal. Relays also answer no deputy who is frozen or moved.
The charter's rule for a takeover is unchanged, since logs that hold such a takeover must still be valid.

## Tests
`tests/browser/desk.test.js`, `a_frozen_deputy_cannot_take_over…` and `no_log_with_a_deputys_freeze_or_leaving…`.

## Cost
A thawed deputy must be named again. A thief who takes over before anything has left the desk still succeeds, as a true deputy must.
