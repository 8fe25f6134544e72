# 272. A member who had left seemed able to spend
**State:** fixed.

## How it showed
A model, testing the desk, saw "Left to spend 200.00", and signed a freeze for them.

## Cause
Neither the account nor the desk looked at membership.

## Fix
The account has `departure` and no room. The desk refuses limits and freezes for them.

## Tests
`tests/browser/desk.test.js`.

## Cost
None.
