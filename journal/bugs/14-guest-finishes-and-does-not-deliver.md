# 14. A guest finished a lost handset's payment, and the payee never got it
**State:** fixed.
## How it showed
A payment had four votes when its handset was lost. A guest had to finish it before it could pay, and a week later the payee still had no certificate.
## Cause
A guest left other devices' payments to the member's own handset, which may be gone. And a payee answered a guest only about a guest's order.
## Fix
Any device with the key delivers every payment that it passes (`purse/settling.rs`), and a payee sends the receipt to the guest that asks (`wallet/till.rs`).
## Tests
`stories/lost_handsets.rs`: `a_payment_that_a_spare_device_finishes_reaches_its_payee`, which is the first case.
## Cost
A guest shows one certificate, and gets one receipt, for each payment that it walks past. Not measured.
## Review
A second reader followed the code through a restart of the guest, a lost receipt and a payee that lacks the certificate, and found nothing wrong. A guest that is switched off for good before the receipt leaves it to the next device with the key.
