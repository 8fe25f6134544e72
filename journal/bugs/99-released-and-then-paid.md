# 99. A request that one backup showed as released was paid by a later one
**State:** fixed.
## How it showed
By reading, and then in a story. A payment is keyed in on a blank handset, and one backup is made before its ward has answered and one after. The first is restored, and shows the request as released. The second is restored, and pays it.
## Cause
A request that may be in closed books was released on its payee's word and the account's sums ([bug 23](23-lapsed-with-no-outcome.md)), with no order. So the ledger held nothing to tell another copy of the disk that it had ended.
## Fix
It rejoins the line, once that is empty, and is released like any other request: by a void under its mark (`hear_traced` in `wallet/purse/closed.rs`). If a copy has paid it first, the device meets that order instead, and shows it as completed.
## Tests
`a_request_that_an_old_backup_has_released_is_not_paid_by_a_later_one` in `stories/copied_disks.rs` is the first case.
## Cost
One more order for each such release, which stays pending until that is certified.
## Review
A second reader played random stories of backups, running copies and chains against it ([bug 96](96-restarted-market-day.md)), and found nothing. Its test fails without the fix.
