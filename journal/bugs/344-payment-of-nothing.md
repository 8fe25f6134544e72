# 344. A payment of nothing does not reach its payee once its payer has gone
**State:** open. Found by a model, testing payments on real processes.

## How it showed
The payee was off, and the payer's handset died after the quorum had signed. She never had the certificate. No money is at stake.

## Cause
`Total::of` gives such a payment no digest, so no check, notice or listing sees it missing.

## Fix
None was built. A digest for it would change totals that stored checkpoints and bases have signed. Sending the certificate unasked needs a new acknowledgement and a saved row.

## Tests
`a_payment_of_nothing_reaches_its_payee_though_its_payer_has_gone` is expected to fail.
