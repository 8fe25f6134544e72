# 274. The sheet of members did not sum to zero
**State:** fixed.

## How it showed
A model, testing the desk, saved it while some had yet to join. Once a member had left, the desk refused to import it.

## Cause
It left out kept vacancies, and an import knew only the directory.

## Fix
It lists them as `yet to join`. An import passes over unchanged rows of both kinds.

## Tests
`daemon/tests/nodes/openings/names.rs` and `tests/browser/desk.test.js`.

## Cost
None.
