# 627. A successor's key was sealed for the old steward (510)
**State:** fixed. **Found by** a model, testing handovers on real processes.

## How it showed
A housemate made her slip, and saved a backup before the handover. The old steward's words opened her key in it, and hers did not.

## Cause
All of `steward.key` was sealed for whoever held the desk.

## Fix
A line of `steward.key` names the key's maker, and a backup seals the key for them. The key in office, and a line with no maker, go to the desk's holder as before.
Sealing unused keys for the present candidate needs no record, but is wrong once the steward has decided to stay after all.

## Tests
`a_backup_seals_an_offered_key_for_the_member_who_made_it`, with both cases. It failed before the fix. The finder's script passes.

## Cost
A line may begin with a member's number and a colon. Older files are read as they are. Her key is restored only under a charter that has her appointment, and the restore says so.
