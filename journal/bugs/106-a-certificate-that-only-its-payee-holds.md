# 106. A completed payment that no live witness held was missing from the audit, which then accused its payee
**State:** fixed.

## How it showed
In a review. A ward lost power just as a seal left it, the fifth voter stayed dead, and the payer switched off with the payment completed. The payee, in another ward, spent the money.
The other six witnesses agreed, so the desk's audit was complete. It left the payment out, and said that the payee stood below their limit. That lasted for as long as the payer was away.

## Cause
Witnesses with an open vote asked only the payer what had become of it. And the desk took five agreeing witnesses to hold every certificate, though the voters of one need not have seen it.

## Fix
From its second nudge on, a witness also asks the payee, who shows it the certificate (`witness/nudges.rs`, `wallet/till.rs`). It does not while relays are queueing or jammed.
The desk cannot tell such a payment from a passed limit, and its finding now says so. It gathers no certificate from the payee's ward, which drops those when it closes its books.

## Tests
`a_certificate_that_only_its_payee_holds…` in `crates/ledger/tests/stories/audits.rs` is the first case.

## Cost
One short text with each nudge after the first, so none for a number that is open for less than 40 minutes. The finding is longer, and begins with the same words.

## Review
A second reader followed the question and its answer by reading, and found nothing. A handset that holds both keys does not take the question for the payee's own, since it comes from a relay.
