# 904. A sheet's doubtful cell was guessed, and the wrong wage was paid

**State:** fixed.

## How it showed

A model, trying faults from public reports, paid four sheets: `12,375` beside `96,50` paid 12375.00, a hidden row was paid, `Pay` was paid beside `Net pay`, and lines of 305.00 were paid over a total of 213.00.

## Cause

The reader went by the delimiter alone, saw no `hidden`, knew rivals only for limits and balances, and dropped the total unread.

## Fix

Each is refused with its line and cause, in `crates/sheet`, and so in every import. A comma counts thousands only where its column shows that.

## Tests

The last four of `founding/tests/untidy_sheets.rs`.

## Cost

A column of whole sums with `1,500` among them is now refused, and so is `Pay` beside `Hours`. A workbook's worksheet is read twice.

## Review

A model, attacking the fix, found rivals that were not read as sums (formulas, hours, `100 H`), and a workbook's numbers taken as evidence of a decimal point. Any column of figures is now a rival, and only typed text is evidence.
