# 276. *Name a deputy* led to a handover in one tap
**State:** fixed.

## How it showed
A model, testing the desk, followed that link.

## Cause
Both offices shared a page.

## Fix
Each has its own, and a handover asks whether it is meant.

## Tests
`tests/browser/desk.test.js`.

## Cost
A handover takes two more taps.
