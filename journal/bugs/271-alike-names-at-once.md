# 271. Two requests at once could give names that look alike
**State:** fixed.

## How it showed
A model, testing the operator's tools, sent two admissions to a paused desk.

## Cause
Each checked its own copy of the charter.

## Fix
One lock is held from the check of a name until it is signed for.

## Tests
`of_two_names_that_look_alike_and_come_together_one_is_refused`, in `daemon/tests/nodes/openings/names.rs`.

## Cost
An admission waits for an import that is under way.
