# 131. A taking was refunded twice, once by a guest that had been given a backup
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. A guest was given the member's backup, and listed the takings in it. The till refunded one of 40.00, and so did the guest, in either order and with no fault. The customer held 80.00.
A guest also opened sales, which nobody could pay there.

## Cause
The guard against a second refund assumed that a guest holds no takings, and nothing made that so. A guest did not note the payments of the member's own handset, and a till does not suspect a guest's.

Reading for the same cause gave two more cases. A guest made a refund that was pending in the backup, and a till from an older backup then made it again.
And a till that was restored from a guest's backup repeated a refund, whose number the guest had passed without noting it.

## Fix
In `crates/ledger/src/wallet/purse/refunds.rs`:
- A guest treats every taking as one that may have been refunded. It refuses a new refund, and as it starts it releases any that is pending.
- It notes the payments that it has no record of, as any handset does, but asks for no statement about them.

The API refuses a sale at a guest.

## Tests
The last three stories of `crates/ledger/tests/stories/refunds.rs`, and `a_guest_opens_no_sale…` in `crates/daemon/tests/upgrade.rs`, failed before the fix. The first case was run again on real processes, in both orders.

## Cost
A guest that is given a backup cancels a refund that is still pending at the till, which can then be made again. No format has changed.

## Review
By reading, a backup that a guest of an earlier version had made lacked those notes, so a till that was restored from it could still repeat a refund.
A disk that is being restored is now taken for a guest's if it ends with a guest's order that it knows, or with another order that it does not. If its account has also spent more than its own payments, the till refunds none of its takings,
and later ones only once a statement shows them to be new (`may_hide_refunds` in `wallet/purse/restoring.rs`). `nor_if_an_earlier_version_was_that_guest` failed first.
Old takings must then be refunded by name. That also falls on a till whose backup was made while it was catching up.

## What is left
An earlier version's guest whose last order was another guest's cannot be told from a till that has met a guest's order, and is trusted. Restore a till from its own backup.
