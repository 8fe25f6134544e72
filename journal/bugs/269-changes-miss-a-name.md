# 269. A client's copy of the texts kept a corrected name
**State:** fixed.

## How it showed
A model, testing the clients, followed `/changes` through a rename.

## Cause
A cursor covered no names.

## Fix
It covers the count of corrections.

## Tests
The test of a corrected name, in `tests/browser/desk.test.js`.

## Cost
Each correction makes every client fetch its copy again.
