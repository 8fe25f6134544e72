# 628. A former steward's housemate read the audits (267)
**State:** fixed. **Found by** a model, testing handovers on real processes.

## How it showed
Sam handed over and left. Eve's PIN then opened his audits, and his own did not.

## Cause
They went by the desk's holder, who is a housemate once the appointee has left.

## Fix
They go by `Charter::records_keeper`: whoever held the desk when the stewardship left that handset.

## Tests
`and_so_once_that_steward_has_left`. It failed before the fix. The finder's script passes.

## Cost
None. The rows are still on the shared disk and in the household's backups, where a housemate's own program could read them, as any member's can ask the witnesses for every payment.
