# 300. A date in a workbook became a limit of 46519.00
**State:** fixed. Found by a model, testing users' files.
## How it showed
A spreadsheet had made 12 May of a typed `12.5`. The hours `30:00` gave 1.25.
## Cause
calamine prints a date as its count of days, and every cell was turned into text.
## Fix
A cell keeps a mark of what it is. A date, a time or a formula's error is refused under any known heading. Elsewhere a date is kept as a date.
## Tests
`a_date_or_a_time_is_no_sum`, `a_date_in_another_column_is_kept_as_a_date` in `crates/founding/tests/untidy_sheets.rs`.
## Cost
None.
