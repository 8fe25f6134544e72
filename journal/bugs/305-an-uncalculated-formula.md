# 305. A formula with no stored result counted as blank
**State:** fixed. Found by a model, testing users' files.
## How it showed
Limits and balances from a workbook that a library had written all became 0. A result such as 33.333… was refused.
## Cause
Only values were read.
## Fix
Formulas are read too. One with no result is refused, and a result is rounded to the hundredth. Writing the test showed that XlsxWriter stores 0 or empty text for a result, and asks for a full calculation on loading. Those are refused too.
## Tests
`a_formula_gives_its_result_to_the_hundredth_or_is_refused` in `crates/founding/tests/untidy_sheets.rs`.
## Cost
None.
