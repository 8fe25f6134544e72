# 303. A hidden worksheet, or a summary, was read in place of the list
**State:** fixed. Found by a model, testing users' files.
## How it showed
A limit of 900 came into force from a hidden worksheet, where the visible one said 90. A summary before the list was refused for lacking names.
## Cause
The first worksheet with any one known heading was read, hidden or not.
## Fix
Only visible worksheets count. One ranking picks the worksheet, the delimiter and the row of headings: a column of names, then several known columns, then the first.
## Tests
`hidden_worksheets_and_summaries_are_passed_over` in `crates/founding/tests/untidy_sheets.rs`.
## Cost
None.
## Other options
Ranking by the count of known headings would prefer an older, wider list to the first.
