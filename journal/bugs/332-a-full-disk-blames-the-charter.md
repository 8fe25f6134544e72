# 332. With a full disk, a sound charter got 422
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
Both routes that take a charter called the request wrong.

## Cause
Judging the file and writing it were one call, with one kind of error.

## Fix
They are two, and a failed write gets 507.

## Tests
In `crates/daemon/tests/nodes/charters.rs`: `a_sound_charter_that_cannot_be_written_is_not_called_wrong`.

## Cost
None.
