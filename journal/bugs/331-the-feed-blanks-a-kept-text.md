# 331. Deleting one of two texts that are alike blanked both in the feed
**State:** fixed. Found by a model, testing the clients.

## How it showed
Two texts with the same words were stored together. One was deleted, and both notices lost their bodies.

## Cause
Notices were matched by time and words alone.

## Fix
Such twins are matched to their notices in order.

## Tests
In `crates/daemon/tests/store.rs`: `deleting_one_of_several_texts_that_are_alike_blanks_only_its_notice`.

## Cost
None.
