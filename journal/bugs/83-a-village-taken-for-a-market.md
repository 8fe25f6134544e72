# 83. A payment that was finished from home crossed a jam three times before its payee had it
**State:** fixed.

## How it showed
On the evening of `market-day-double`, payers at home asked payees in other villages for receipts of certificates that they had never shown them. The question, the answer and the certificate each waited for hours.

## Cause
A handset that hears a batch of six orders takes itself to be in a throng, where the payee has heard the certificate called out. A village that finishes a market's payments from home makes such batches too.

## Fix
A certificate counts as called out to its payee only if the payer is in a market square or a crowd, or its batch has six payers (`Bustle::is_at_market`). Otherwise it is shown first.
In a jam it then travels as a text from the start, since as a payment it starved on the way and the next question overtook it.
The story of a payee at another market, in `crates/ledger/tests/stories/paying.rs`, now says that its payer is in a square.

## Tests
`a_certificate_that_was_called_out_in_a_village…` and `such_a_certificate_waits_its_turn…` in `crates/ledger/tests/stories/jams.rs`. [58](58-jams.md) has the doubled day played again.

## Cost
None is known.
## Review
The story of a payee at another market, in `paying.rs`, now puts its payers in a square. A second reader found its demands unchanged. A throng outside a square, which it used to play, has its own story in `jams.rs`.
