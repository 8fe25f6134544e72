# 330. A second opening could rewrite the header of a database in use
**State:** fixed. Found by a model, reading redb's source.

## How it showed
A test showed the write, between the two phases of a commit.

## Cause
The guard was a `flock`, and redb holds range locks.

## Fix
The header is changed only in memory, as redb reads it.

## Tests
In `crates/daemon/tests/store.rs`: `a_database_that_is_in_use_is_not_written_to_by_a_second_opening`.

## Cost
None.
