# 101. Adding a backup took texts out of the archive, and doubled the inbox's numbers
**State:** fixed.

## How it showed
In a review. If a backup added any text, then each that had been archived since was current again, and each that had been brought back was archived. Every such restore also doubled the inbox's numbers,
so after some fifty a page could not hold them, and would have named the wrong texts.

## Cause
The merge kept the backup's copy of a text that both had, and gave it the sum of its number and the handset's count.

## Fix
A text stays in the folder that the handset has it in. The merged texts are numbered one by one.

## Tests
`a_backup_that_brings_back_a_deleted_text_leaves_the_archive_alone_however_often_it_is_done` in `crates/post/tests/hostile/forks.rs` is the first case.

## Cost
None.

## Review
The first fix numbered them from the handset's count alone, which brought [bug 116](116-a-number-names-another-text.md).
