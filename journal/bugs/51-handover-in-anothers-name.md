# 51. Anyone could make a handover slip in another member's name
**State:** fixed

## How it showed
A slip made from the charter alone was confirmed by the desk as Bruno's, and the stewardship went to a stranger's key.

## Cause
Only the new key signed the slip.

## Fix
The slip is now a `Candidacy`, which the first member of that handset signs too. The desk names and accepts only such a slip, and none from a frozen
account. The amendment is unchanged, so every earlier charter reads as before.

## Tests
`cli/tests/real_processes/daily_use.rs`, in `the_demos_suggestion_works…`, is the first case. `tests/browser/growth.test.js` hands over with true slips.

## Cost
The slip is 49 bytes longer. One that an earlier version made is refused, and must be made again.

## Review
A second reader read who can sign a slip, and found no way to name a member without their key. No new case was played.
Another gave a real desk altered slips, a frozen member's, and one from before a move. All were refused.
