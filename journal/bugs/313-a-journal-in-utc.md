# 313. The journal for hledger was dated in UTC
**State:** fixed. Found by a model, reading the code against outside sources.
## How it showed
The statement and the till dated a payment 8 January, and the journal 9 January.
## Cause
The journal had its own way to print a date.
## Fix
It uses the statement's, takes the same `zone`, and names it in a comment.
## Tests
`the_journal_is_dated_in_the_time_zone_that_it_names` in `crates/daemon/tests/nodes/audits.rs`.
## Cost
None.
