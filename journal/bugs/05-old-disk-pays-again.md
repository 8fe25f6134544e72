# 05. A lost handset came back, and made a payment that its replacement had released
**State:** partly fixed. For a request that is marked, or on a handset that stayed on, the cure needs the radio's date.
## How it showed
A payment had two votes when its handset was lost. A blank handset voided the number, and showed a checked balance without the payment, so the member paid again.
The old disk came back, found its number taken, and signed the request afresh at a later one.
## Cause
A device treated every order that it did not know as its own forgotten past, which a pending request must walk through.
## Fix
`wallet/purse/rivals.rs`. Every handset begins with a marked order. When such an order, not a guest's, takes the device's open number, the requests that came before it are released, whether or not any witness had voted:
- A request from before the start, keyed in while the device knew its place in the account, came before it. No clock is read.
- Any other did if the order is from a later round, as a replacement's is, and is stamped over five minutes after the radio's date at which the request was pending.

A release is a void under the request's mark, so a request that was paid in a forgotten life is still found to be paid.

Tried and dropped: releasing every request from before the start, with no date. An old backup on which a new payment is keyed in, and which then loses power, sees the very same disk and certificates.
That released a payment which should have been made on 3 of the swarm's first 100 seeds (42, 70 and 77).
The date is not used on a guest, or for a request keyed in on a device that knew that it was behind. Those meet old orders that a third device has finished under a new stamp (`--deaths` seed 118 did).
## Tests
`stories/lost_handsets.rs`: `a_payment_that_a_blank_handset_released_is_not_paid_when_the_old_disk_comes_back` (the first case) and `what_was_pending_on_a_lost_handset_is_released_once_another_has_taken_over`.
The controls are `a_blank_handsets_payment_goes_ahead_though_a_guest_finishes…`, `a_new_payment_on_an_old_backup_outlives_a_restart…` and `a_payment_that_is_keyed_in_after_another_handset_was_used_goes_ahead`.
The outside check's M9 allowed no such release. A second reader replaced it with [one as strict](../../tests/outside/PROMISES.md#three-checks-that-were-replaced).

## Cost
No message. One new row on the disk (table 0x2e), written with each request. A payment can be released that nobody cancelled, and the page says why.
## What is left
In the second case the request is still paid if the lost handset never had the radio's date while it was pending, if the takeover came within five minutes of its last request, or if the valley's date was set back in between.
So is a guest's, or one on a blank or restored handset that was lost again before it had settled any order. Moving the account to a new key, which is advised for any lost handset, prevents all of these.
`a_lost_handset_with_marked_payments_knows_of_a_takeover_though_the_date_has_been_set_back` is expected to fail.
