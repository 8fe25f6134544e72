# 905. A comma in a sheet's name paid the wages twice

**State:** fixed.

## How it showed

A model, acting as a volunteer, gave one file as “Wages, January” and then as “Wages January”. With only the capitals changed it was refused, and told to use another name.

## Cause

A line was known only by an id that comes from the name. Orders on the ledger bear those ids, so the way to make them cannot change.

## Fix

A new line that looks like a recent payment, or like one under nearly the same name, is paid only once the member has said so. Capitals in a note no longer count as a change.

## Tests

`a sheet is previewed, a bad one pays nobody…` in `monthly.test.js`.

## Review

A model, attacking the fix, gave the lines notes of their own, which hid the sheet's name. A table now keeps each line under the letters of that name. A recovery with no backup lacks it, and goes by the last five days alone.
