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

## What is left
A backup that a guest made before this fix lacks those notes. Restore a till from its own backup.
