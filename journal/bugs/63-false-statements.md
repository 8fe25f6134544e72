# 63. The documents said things that were false

**State:** fixed, as far as reading can show it.

## How it showed
The README counted two known wrong answers where there were over twenty, called every failing seed of the swarm merely late, said that witnesses never grow, and said that `scripts/test` runs every test.
Other documents promised what bugs 13, 27 and 40 broke.

## Cause
Limits were written down in the journal as they were found, and the summaries were not brought along.

## Fix
The README has a list of known issues, drawn from the files of this folder, and figures from before and after the fixes. Each fix corrected the documents of its own area.

At `32b8893` a second reader went through part 2 of `protocol.md`, and `promises.md`, `api.md`, `members.md`, `glossary.md`, `architecture.md`, `simulator.md`, `by-hand.md`, `narrow-band.md` and `texts.md`.
They were compared with the changes since `2c74402` to the ledger, the post and the API, with the constants behind their figures, and with the API's routes and forms.
Measured figures were not measured again, and older code was read only where a statement looked doubtful. These were wrong or missing:

- A replacement handset was said to ask its witnesses every three or four hours in a large ward, and to stop calling a stale balance checked within two days. A market day's valley has wards of over 1,000 members,
  where the code takes five to seven hours, and three and a half days ([bug 33](33-stale-balances.md)).
- `promises.md` said that the ordeal fails with seeds that now pass, and gave two promises without their known exceptions.
- The file of bug 58 still listed as open a stale balance in a jam, which bug 33 had mended.
- `api.md` left `unreceipted` out of its list of states, and did not say that adding a backup renumbers the inbox. `members.md` had no word of a lapsed payment or of a deadlock.
- `protocol.md` did not have the appointments for payments that a market has left over. The glossary lacked fourteen entries.

## Tests
`scripts/try-readme` runs the README's commands. No test reads prose.
It was checked once, by script, that each relative link and anchor in the Markdown files resolves, that the tests, commands and options that `docs/` names exist,
and that each pattern of `scripts/planted-bugs.toml` matches the code exactly once. The bugs were not planted again.

## Cost
None.
