# 301. A stray quote dropped members from a sheet
**State:** fixed. Found by a model, testing users' files.
## How it showed
A note that opened a quote lost everyone below it. Two ditto marks lost the second line.
## Cause
The `csv` crate refuses no quoting, and two ditto marks make a well-formed cell.
## Fix
Each record is compared with its source. It is refused if a cell with a delimiter or a line end is badly quoted, if the closing quote stands where a cell would begin, or if two of its lines are each as wide as a row. A record with every cell quoted is trusted, and Harrow writes its own files so where they would otherwise be doubted.
## Tests
`a_stray_quote_drops_nobody`, `a_quoted_cell_may_have_several_lines` in `crates/founding/tests/untidy_sheets.rs`.
## Cost
A true note whose second line has as many commas as a row is refused in CSV. It is read from a workbook.
## Other options
Refusing every cell of several lines is simpler, and would refuse postal addresses.
