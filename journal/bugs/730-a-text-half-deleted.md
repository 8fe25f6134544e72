# 730. A crash could leave a text half deleted
**State:** fixed. **Found by** a model, reading the store.

## How it showed
With the power cut between two commits, a text's notice in the feed had lost its body while the inbox still had the text. The request had not been answered.

## Cause
`Store::blank_texts` committed by itself, ahead of the save that took the text out of the inbox.

## Fix
The blanked notices go into that save's transaction.

## Tests
`deleting_one_of_several_texts…_and_in_the_same_commit` in `crates/daemon/tests/store.rs` cuts the power before and after the save. It was seen to fail first.

## Cost
None.
