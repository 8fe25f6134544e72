# 273. The members' pages did not follow a change into force
**State:** fixed.

## How it showed
A model, testing the desk, left *Members* open.

## Cause
The pages fetched once.

## Fix
They fetch again when the log changes, and a member's page lists what is not yet in force.

## Tests
`tests/browser/desk.test.js`.

## Cost
None.
