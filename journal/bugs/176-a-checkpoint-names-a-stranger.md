# 176. A checkpoint that named a newcomer crashed a relay, a desk or an audit
**State:** fixed.

## How it showed
A model, reading the code, wrote the story for a relay. A model, testing the operator's tools, crashed a recovered desk so on real processes.

## Cause
Lookups in the charter panic on a number that it lacks. The codec for the air refuses such numbers, but a checkpoint's totals and the rows on a disk have codecs that know no charter.

## Fix
Only the lists of members and handsets grow, and their numbers come in by four ways. Each is now checked:

| way in | check |
|---|---|
| the ledger's messages and the mesh's frames | `Wire::parse`, as before |
| the steward's messages | Three name a member or a handset, and each handler checked already |
| totals | `ClosedBooks::is_proof` fails, and has the node ask for amendments. The witness copies them again under its next edition |
| a witness's log and checkpoint on disk | `Books::load` and the audit refuse them. A relay now saves the amendments that came in its charter's file, as a handset did, so an older file does not bring that about |

To make every lookup return an `Option` was considered. It would have left some 300 callers each to decide what to do without a member, and skipping one is how a till came to count a payment twice.

## Tests
`closing_the_books::lagging_charters`. Both of its stories panicked before.

## Cost
A lagging witness may copy the same totals once for each edition that it passes through.
