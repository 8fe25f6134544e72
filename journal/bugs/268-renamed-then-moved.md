# 268. A corrected name locked a member out after a move to a new key
**State:** fixed.

## How it showed
A model, testing the operator's tools, renamed Jon to John, moved him and entered his words. He could not pay.

## Cause
Keys are filed by name, and of two for one member the later in the alphabet won.

## Fix
A new key replaces all of that member, by number. Of two that are in a file already, the one in use wins.

## Tests
`a_member_who_is_renamed_and_then_moved_keeps_only_the_new_key`, in `daemon/tests/nodes/openings/names.rs`.

## Cost
None.
