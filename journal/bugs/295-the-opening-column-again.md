# 295. A sheet's opening balance was still taken for the closing one
**State:** fixed.

## How it showed
A model, testing the fix for sheets, used headings such as `Opening balance,Closing`.

## Cause
A rival column was known only by the word *balance*, and `Balance (1 Jan)` passed for the plain heading.

## Fix
A rival is any unread column that seems to hold balances, by the rule that refuses unread balances. A heading with a digit is not plain.

## Tests
`a_balance_of_some_date_is_not_taken_beside_another_column_of_balances`

## Cost
None.
