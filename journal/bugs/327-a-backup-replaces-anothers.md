# 327. `harrow backup` replaced another household's backup
**State:** fixed. Found by a model, testing files.

## How it showed
Two handsets were backed up to one file name, and the first backup was gone.

## Cause
The command asked only whether the old file was a backup.

## Fix
It replaces only a file that this handset's keys open in full. That works for old backups too, which name no household.

## Tests
`a_command_that_saves_a_file_replaces_only_one_of_its_own_kind`, in `crates/cli/tests/real_processes/commands.rs`.

## Cost
A household's own backup is also left alone if it is damaged, or from before a move to a new key. It must be removed by hand.
