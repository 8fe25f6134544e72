# 307. Balances with no minus sign were left unread
**State:** fixed. Found by a model, testing the founding in a browser.
## How it showed
Sheets with `Owes` and `In credit`, or `130.50 DR`, gave everyone 0. Of an opening and a closing balance the first was taken, and of a debit and a credit limit the second.
## Cause
Only a minus sign or the word “balance” showed an unread column to be balances, and only if no column was read as such.
## Fix
A heading of bookkeeping, a DR or CR mark, and two columns with equal totals show it too. Of two qualified headings the steward must choose one. The preview totals the limits, credits and debts.
## Tests
`balances_with_no_minus_sign_are_not_dropped`, `of_two_columns_that_may_give_one_sum_the_steward_chooses` in `crates/founding/tests/untidy_sheets.rs`. The import's test in `tests/browser/founding.test.js` has them too.
## Cost
A sheet with `Credit limit` and `Old limit` needs the first headed `limit`.
