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

A handset that read the history before it heard of the leaving then showed `completed` for a payment that the leaver never receipted. A page of history now says which of its payees have left, and three witnesses must agree on that too.

**Left open by that,** by reading: a line that 0.4.0 saved has no such mark. The money has moved, and the leaver's last balance counted it.

**Why the first part cannot be closed.** Take two runs: Ben's receipt reached the lost handset, or Ben switched off just before he had the certificate. If Ann signed nothing afterwards, the witnesses hold the same in both, and Ben is silent.
A blank handset hears the same, so `completed` would be false in one. Only having the ward store every receipt before it is shown would tell them apart, which is a second exchange with the ward for each payment.
A list of unreceipted numbers in each order would mend the earlier payments, and so the test, but not the last. It changes the signed bytes, the checkpoints and the verifier, and was not built.

## Tests
"a recovered statement has each taking's own time…" in `recovered.test.js` failed before. `and_stays_completed_though_an_earlier_payee_is_away` is still expected to fail. `nor_is_it_confirmed_on_a_handset…` was, and passes.
`and_stays_so_once_its_payee_has_left` was expected to fail, and passes. `a_recovered_payment_to_a_leaver…` was written with the fix.
