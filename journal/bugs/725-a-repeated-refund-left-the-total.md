# 725. Repeating a backup's refund took it out of the day's total
**State:** fixed, since [no backup's till is merged](../shelves.md) any more. **Found by** a model, testing upgrades and restores on real processes.

## How it showed
An added backup had refunded 4.00 of an earlier payment. When its `id` was repeated, the day's `refunded` fell to nothing.

## Cause
A backup's own refund counted only while no request on this disk stood for it.

## Fix
Counting every refund with no `made_on` mended this case, and broke seed 68 of `every_payment_and_refund_is_in_one_day…`. It was undone. Counting only those that a backup carried is left to try.

## Test
`a_refund_that_only_a_shelved_backup_made_changes_no_total…`.

## Cost
None.
