# 275. A listed person's limit stayed in a newcomer's form
**State:** fixed.

## How it showed
A model, testing the desk, typed a name that began with a listed one.

## Cause
The form filled in on a match, and never undid that.

## Fix
It puts back what was there once the name stops matching.

## Tests
`tests/browser/desk.test.js`.

## Cost
None.
