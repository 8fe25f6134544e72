# 325. A household's damaged backup was half restored, and a housemate's words were blamed
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
With one bit of Dan's part flipped, the restore answered 200 and asked for words that had been given.

## Cause
A part that did not open was taken for an absent member's.

## Fix
From format 15 a backup ends with a checksum that needs no key. An older one is refused if its shared part opens though a member's does not.

## Tests
In `crates/daemon/tests/nodes/added_backups.rs`: `a_households_backup_with_any_bit_flipped…` and `a_damaged_part_of_a_backup_of_format_14…`.

## Cost
32 bytes. In an older backup, such damage is seen only once every maker has given their words.
