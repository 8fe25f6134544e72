# 63. The documents said things that were false

**State:** partly fixed. The statements that a review listed are corrected, but nobody has yet read all the documents against the final code.

## How it showed
The README counted two known wrong answers where there were over twenty, called every failing seed of the swarm merely late, said that witnesses never grow, and said that `scripts/test` runs every test.
Other documents promised what bugs 13, 27 and 40 broke.

## Cause
Limits were written down in the journal as they were found, and the summaries were not brought along.

## Fix
The README has a list of known issues, drawn from the files of this folder, and figures from before and after the fixes. Each fix corrected the documents of its own area.

## Tests
`scripts/try-readme` runs the README's commands. No test reads prose.

## Cost
None.
