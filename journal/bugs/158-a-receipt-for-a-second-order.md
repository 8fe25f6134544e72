# 158. A payee gave a receipt for a payment that it did not store, after a ward had lost its records
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes. Five relays lost their disks, and the ward went on from survivors that had missed some payments. Their payer, on a blank handset, paid the same payee again at one of those numbers. That payment was shown as completed, and the payee neither stored nor counted it.

## Cause
A till keeps one taking for each payer and number. It gave a receipt for any genuine certificate at a number that it held, without looking whether the order was the same.

## Fix
It gives none for another order (`hear_certificate` in `wallet/till.rs`), so that payment is not called completed.

## Tests
`a_payee_gives_no_receipt_for_a_second_order_at_a_number_that_it_holds`, in `ledger/tests/stories/forgetful_wards.rs`, fails without the fix.

## Cost
Such a payment stays at *waiting for the payee's receipt*, though the ward counts it. The steward must settle the two orders with the members, as the guide says of every payment that was lost.
