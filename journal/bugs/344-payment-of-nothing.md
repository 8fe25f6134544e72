# 344. A payment of nothing does not reach its payee once its payer has gone
**State:** fixed. Found by a model, testing payments on real processes.

## How it showed
The payee was off, and the payer's handset died after the quorum had signed. She never had the certificate. No money is at stake.

## Cause
`Total::of` gives such a payment no digest, so no check, notice or listing sees it missing.

## Fix
A digest for it would change totals that stored checkpoints and bases have signed. So three seats of the paying ward name it to the payee (`Owed`) for as long as it may lack a receipt, and the till has it reissued (`witness/empty_payments.rs`).

## Tests
`a_payment_of_nothing_reaches_its_payee_though_its_payer_has_gone` was expected to fail. `so_do_several_to_another_ward…` was written with the fix.

## Cost
Two new messages. Nothing is saved, so after a seat's start the payee of such a payment is asked once more, until its payer has paid again.
