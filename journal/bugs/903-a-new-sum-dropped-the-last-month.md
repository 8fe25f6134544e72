# 903. A new sum made a standing order endless

**State:** fixed.

## How it showed

A model, trying faults from public reports, set an order again with only a new sum. It lost its day and its last month. The page also dropped an end that was over 36 months off.

## Cause

A field that was left out was read as a wish to clear it.

## Fix

It is kept. `null`, `--day any` and `--last-month none` clear it. The page offers the order's own end, however far off.

## Tests

`a new sum keeps an order's day and its end…` in `monthly.test.js`.
