# 164. `harrow recover --backup` dropped the backup in silence if a housemate had yet to enter their words
**State:** fixed.

## How it showed
A tester of the operator's tools found it by reading. The command succeeded, and asked for the next housemate's words. If they gave no backup, the handset started without one, and nobody was told.

## Cause
A blank handset takes the backup with the last words, since it may need all of them to open it. The command read the file, and sent it only then.

## Fix
It now fails, and says that the words are taken and that the backup must be given again with the last of them (`cli/src/member/keeping.rs`).

## Tests
`a_backup_that_is_given_before_the_last_housemates_words…`, in `cli/tests/real_processes/daily_use.rs`.

## Cost
A script that gives the backup with every housemate's words now sees a failure for all but the last.
