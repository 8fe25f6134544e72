# 93. A backup from before a move to a new key was called another household's by a handset in use
**State:** fixed.

## How it showed
A member whose account had been moved recovered it, and later gave `harrow recover --backup` their words and their old backup. It was refused, though the members' guide says that it opens. Only a blank handset took it.

## Cause
A handset in use tried only the key that it holds. Earlier keys come from the words, which it had just been given and did not use for that.

## Fix
When words are entered, the handset keeps that member's earlier keys in memory until it stops, and tries them too.

## Tests
"a moved account that is recovered under an older charter…" in `tests/browser/restoring.test.js`.

## Cost
None. Retired keys are never written to the disk.

## Review
A second reader undid the fix, and saw its test fail.
