# 625. A sheet's heading hid another sign or scale (550)
**State:** fixed. **Found by** a model, testing the founding on real processes.

## How it showed
`Balance (owing)`, `Limit (1000s)` and `Limit ¢` were read as plain sums. Balances with every sign reversed still sum to zero.

## Cause
Twelve bad units were listed, and all else passed.

## Fix
`sheet/src/units.rs` lists what a heading may add: a currency sign, a common currency or the exchange's own, and a date.

## Tests
`a_heading_is_refused_unless_its_remark…`. It failed before the fix. The finder's script passes. The older test beside it no longer demands that `(up to 1000)` is taken.
Of 77 variants of a sheet with `Limit (Harrows)` and `Balance (£)`, none gave a wrong sum. `1.50050E+03` is refused, as before, since that form may have lost digits.

## Cost
Harmless remarks are refused too, and so is the exchange's currency until it has been named. The message says how to head the column. A title or a note elsewhere on the sheet is not read for units.
