# 732. A text that is written just after adding a backup is marked as out of order
**State:** fixed by [texts by tenure](../texts-by-tenure.md). **Found by** a model, testing texts on real processes.

## How it showed
Ann recovers blank and sends a text. She adds a backup in which an older one waits, and at once writes a third. It arrives in order, and is marked.

## Cause
By reading: giving up the old text draws a new life. The third text's author then looks like an ended life that the reader never heard from. The reader also forgets which text is the latest.

## Fix
None was tried.

## Tests
`a_text_that_is_written_just_after_adding_a_backup_is_not_marked` is expected to fail.
