# 372. Limits that all spilled into a spare column were read wrongly (P7)
**State:** fixed. **Found by** a model, testing the fix of bug 304.

## How it showed
Under `name,village,limit,notes`, limits of `1,500` and `2,000` were founded as 1.00 and 2.00. So was `1,000` before an empty balance.

## Cause
Several figures were taken to show that a column is a true one. And a balance of `000` does not upset the sum of the balances.

## Fix
They do not show it if all begin with three digits, or all with two. `000` is no balance beside a whole limit.

## Tests
`sums_that_all_spill_alike…` in `crates/founding/tests/untidy_sheets.rs`.

## Cost
A comma-separated file with ages or three-digit numbers just after its whole limits is refused, until the limits have a point. `50,101` above `6,12` is still read as two cells each, since no one way of writing sums gives both.
