# 459. After a recovery, completed payments are shown as pending
**State:** partly fixed. Found by a model, testing the API on real processes.

## How it showed
Ann paid Eve, whose handset was off, and then completed eight payments to Bob. Bob switched off, and Ann recovered on a blank handset. An hour later her statement showed all eight as pending. The lines kept `moved: true`, and the balance was right.

## Cause
By reading: an order has one bit, `all_receipted`, so one absent payee pins `unreceipted_from`. `hear_history` takes every later payment to lack its receipt, and `past_lines` calls those pending until each payee has answered again.

## Fix
Such a line is now `unreceipted`, "Paid, not confirmed", until its payee answers. That is all that the handset knows. A model found the same after a run of payments with every payee on, since no order in a run has the bit.

**Left open:** it is not `completed`. A longer order would not mend that for the last payment: only the lost disk and the payee know of its receipt, and the witnesses hold the same either way. So orders were left as they are.

A model also found that a `completed` line turned `unreceipted` when its payee left. A payer that gives up on a leaver sets the bit too, so the statement distrusted it for every leaver.
The handset now saves which payments it learnt of only after their payee had left, or gave up on itself. Only those stay `unreceipted`. That costs one new table.

**Left open by that:** a handset that reads the history before it hears of the leaving shows `completed` for a payment that the leaver never receipted, and now keeps to it. By reading, so does one that had such a line under 0.4.0, which saved no such mark.
The money has moved in both, and the leaver's last balance counted it.

## Tests
"a recovered statement has each taking's own time…" in `recovered.test.js` failed before. `and_stays_completed_though_an_earlier_payee_is_away` is still expected to fail, and so is `nor_is_it_confirmed_on_a_handset…`.
`and_stays_so_once_its_payee_has_left` was expected to fail, and passes. `a_recovered_payment_to_a_leaver…` was written with the fix.
