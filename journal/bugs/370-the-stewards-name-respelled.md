# 370. A no-break space hid the steward in the list of members
**State:** fixed. **Found by** a model, mending the sheets.

## How it showed
With one in the steward's name in `members.csv`, a founding said that none of the listed members is the steward.

## Cause
The name in `exchange.toml` was compared as text.

## Fix
It takes the list's spelling as the plan is read, as villages and markets take the map's.

## Tests
`the_steward_is_found_whatever…` in `crates/founding/tests/untidy_sheets.rs`. Beside it, `an_imported_date_is_saved_as_a_date…` shows that the fix of bug 300 also mended ST12's dates.

## Cost
None.
