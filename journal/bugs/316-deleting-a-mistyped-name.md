# 316. `harrow delete-texts` took a mistyped name for an empty conversation
**State:** fixed. Found by a model, reading the code against outside sources.
## How it showed
`harrow delete-texts "bob hale"`, for Bob Hale, said “texts deleted: 0” and exited with 0.
## Cause
The name was only a filter.
## Fix
A name with no texts must be in the directory. The refusal gives the listed spelling. `harrow archive` shares it.
## Tests
The commands' story in `crates/cli/tests/real_processes/commands.rs`.
## Cost
None.
