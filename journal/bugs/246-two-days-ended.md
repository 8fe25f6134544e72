# 246. Trying End the day again ended two days (TI10)
**State:** fixed. **Found by** a model, testing the till.

## How it showed
The answer was lost, 2.22 came, and the second try ended that day too.

## Cause
The request named no day.

## Fix
It takes the day's id, and for an ended day only answers. The page and `harrow end-day` give it.

## Tests
`ending the day again after a lost answer…` in the browser.

## Cost
None. A client that gives no `day` works as before.
