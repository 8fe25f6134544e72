# 86. A command that saves a named file overwrote a database, keys or a charter
**State:** fixed.

## How it showed
`harrow backup FOLDER/node.redb` put the backup in the database's place, with no question. `harrow steward charter`, `harrow steward audit --journal` and `harrow pair --card` wrote in the same way,
and `harrow air --diary` cut any file down to the lines that it could read. Saving `ada` also destroyed a file called `ada.new`.

## Cause
They used the routine with which a node replaces its own files. It asks nothing about the old file, and its draft has a fixed name, which two commands at once would share.

## Fix
`crates/cli/src/saving.rs`. A named file is replaced only if it is empty or of the same kind: a backup, a charter or journal of this exchange, a card, or a diary.
The draft has a name that no file has, takes the file's place once it is synced, and is removed if the write fails. Commands that take a folder write only names of their own in it, none of them a node's.

## Tests
`a_command_that_saves_a_file_replaces_only_one_of_its_own_kind` in `crates/cli/tests/real_processes/commands.rs` is the first case. `phones.test.js` and `steward.test.js` in `tests/browser` try the card and the charter.
`an audit over the radio sums to zero…` there tries the journal: over a key file, in a folder that does not exist, and over an earlier journal.

## Cost
A damaged charter must be removed before another is saved under its name. A backup still replaces any other backup, even a fuller one, since a sealed file does not say what it holds.

## Review
A second reader undid the fix, and saw its test fail.
