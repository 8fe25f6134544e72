# 224. A backup that was added after a blank recovery made a payment that the page had called released
**State:** fixed.

## How it showed
A model, testing the member's pages. The recovery page said that any half-done payment was over. Hours later the member added a backup for its texts, and 40.00 was paid.

## Cause
The backup took the blank handset's fence for its own, so that its requests would not be released.

## Fix
That exception is gone, and the fence [holds](221-held-requests.md) them. Its table, 0x4d, is no longer read.

## Tests
`a_payment_in_a_backup_that_is_added_after_a_blank_recovery_is_held`.

## Cost
The member must confirm such a payment.
