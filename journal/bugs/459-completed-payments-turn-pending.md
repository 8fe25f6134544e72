# 459. After a recovery, completed payments are shown as pending
**State:** open. Found by a model, testing the API on real processes.

## How it showed
Ann paid Eve, whose handset was off, and then completed eight payments to Bob. Bob switched off, and Ann recovered on a blank handset. An hour later her statement showed all eight as pending. The lines kept `moved: true`, and the balance was right.

## Cause
By reading: an order has one bit, `all_receipted`, so one absent payee pins `unreceipted_from`. `hear_history` takes every later payment to lack its receipt, and `past_lines` calls those pending until each payee has answered again.

## Fix to try
Have an order say which earlier payments still lack receipts. That lengthens orders, so measure a market with it. Failing that, give such a line a state that says that the money has moved and the receipt is unknown. Neither has been tried: it was found too late to check a change.

## Tests
`and_stays_completed_though_an_earlier_payee_is_away` is expected to fail. `a_completed_payment_stays_completed_after_a_recovery` is the control.
