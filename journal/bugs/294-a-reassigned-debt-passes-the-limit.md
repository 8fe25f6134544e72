# 294. A reassigned opening debt could be larger than its member's limit
**State:** fixed.

## How it showed
A model, testing the fix for opening balances, gave a debt of 80.00 to a member with a limit of 10.00.

## Cause
An admission demands a limit that covers the debt, and a reassignment did not.

## Fix
It demands the same.

## Tests
`a_debt_goes_to_no_member_whose_limit_is_too_low_for_it`

## Cost
None.
