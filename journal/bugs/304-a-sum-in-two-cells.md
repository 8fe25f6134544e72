# 304. An unquoted `1,500` became 1.00 before an empty last column
**State:** fixed. Found by a model, testing users' files.
## How it showed
Under `name,village,limit,notes`, the 500 became the note. `12,50` gave 12.00.
## Cause
A line was doubted only if its count of cells differed from the headings'.
## Fix
If a sum and the next cell also read as one sum, the line is refused unless the next column is one of figures throughout.
## Tests
`a_sum_that_spills_into_the_next_column_is_refused` in `crates/founding/tests/untidy_sheets.rs`.
## Cost
A whole limit before a note that is only a number must be written as `50.00`. If every line is split alike, the file is a well-formed sheet with a column of numbers, which the preview names as unused.
