# 640. A scale in a heading passed for a date
**State:** fixed. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
`Limit (th. EUR)`, `Limit (*10)` and `Limit (£10)` were read as plain sums.

## Cause
625 took `th`, and any number up to 31, anywhere.

## Fix
A day needs a month or a year, `th` must follow a digit, and no digit may follow a currency sign or a star.

## Tests
Seven new remarks in `a_heading_is_refused_unless_its_remark…`, which failed before. The finder's script passes.

## Cost
`(31/3)` is refused.
