# 493. Two queries that 0.4.0 allowed had changed
**State:** fixed. **Found by** a model, testing the released calls.

## How it showed
`statement?today=true&since_s=` listed ended days, and `till/end-day?since_s=` got 422.

## Cause
`today` had become another name for `till`, where a time takes the place of the day. The refusal was deliberate, and not in the changelog.

## Fix
`today` means the open day, and other filters narrow it. A query on `end-day` chooses only the answer's lines.

## Tests
“today's lines since a time…” in `books.test.js`, seen to fail.

## Cost
None.
