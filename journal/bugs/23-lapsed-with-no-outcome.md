# 23. A pending payment lapsed with no outcome, even while its payee held the certificate
**State:** partly fixed. No request is given a wrong outcome. One whose outcome nothing can prove any more lapses, and says so.

## How it showed
A payment in a backup older than the closed books stayed "too old to trace" for ever. So did one on a spare device that had been off for four days, and was never signed.

## Cause
Only the witnesses were asked, and they had dropped the records.

## Fix
Books are closed only on payments that were receipted, so the payer asks the payee (`Trace`). It names the request by its mark, or if it may have had none, by the number that
its place in the line gave it. The payee shows the certificate, and the payment is completed by a receipt as usual. Or it says, under the two members' shared key, that it was not paid.
It says that only if it knows that it has forgotten less than the sum, and the payer asks only after a fence, when nothing old can still be certified.

A payee can lie, so its word alone releases nothing. The request is released only if the sums bear that out: all that the account has spent, less the payments on this disk, would not cover it.
That release is a void under its mark ([99](99-released-and-then-paid.md)). Otherwise, or if it may have been refused ([65](65-refused-comes-back-released.md)), it lapses with `said_unpaid`, and the page gives that as the payee's word.

A request that is keyed in on a blank handset, or on one that `harrow recover` has restored, bears a takeover's mark. There are few of those, so a closing's totals keep them for each account, as a Bloom filter, and a statement gives it.
If the filter lacks the mark, no closed order has ended the request. It then stays in line and is paid, though the handset has restarted meanwhile, and its payee is not asked. It cannot be paid twice: the totals are five witnesses' word, a Bloom filter
never omits a mark, and the open numbers are searched or walked ([bug 95](95-a-copy-of-a-blank-handset.md)). One that is from before the start and over a day old is traced all the same, since it may be a lost handset's. That clock can only stop a payment.

A new payment on a backup that was put back by hand has been sent under an old number, so its payee is asked too. If they are silent for a quarter of an hour it steps out of the line, so as to hold up no other, and stays pending.
When they answer within a day that it was not paid, it rejoins the line once that is empty, and is paid. It used to be released.

The request is pending meanwhile, and is shown as lapsed only if the payee cannot tell, so no state but `pending` ever changes.

## Tests
In `crates/ledger/tests/stories/closing_the_books.rs`: `each_request_in_an_old_backup_ends_as_it_did_marked_or_not`, `a_payment_on_a_spare_device…`, `only_its_payee_can_say…` and
`a_payee_that_has_lost_its_disk…`. The first two are the first cases. Also `a_payee_cannot_have_a_paid_request_shown_as_released`,
`a_request_in_an_old_backup_is_released_only_where_the_sums…` and `a_new_payment_on_a_backup_older_than_the_books_waits…`.

`a_new_payment_on_a_blank_handset_is_made_though_the_power_fails…` is the restart, which seed 5 of `harrow swarm --steward --days 12` first showed. That seed now passes.
`a_young_request_on_an_old_backup_keeps_one_outcome…` demanded that such a request be released. It now demands that it is paid once, and keeps the old demand for a handset that was off for two days.
In `stories/copied_disks.rs`, `a_request_that_was_released_in_closed_books…` is the control.

`a_request_in_a_backup_older_than_the_records…` demanded that the request stay lapsed. It now demands that it is completed, and not paid again.

The outside check's R8 demanded that such a request be shown as lapsed. A second reader replaced it with [one as strict](../outside-runs.md#three-checks-that-were-replaced).

## Cost
Two new messages, and a table. In the API `waiting` has a new value, `payee`, and such a request is pending for as long as its payee is away. The airtime was not measured.
If the filter has the mark by chance, the request is not made ([bug 95](95-a-copy-of-a-blank-handset.md)).
The totals have a new field, and so the database a new format: 17 to 21 bytes for each account that has had a takeover. That account's statements from its own ward are 16 bytes longer.
An older closing still verifies. Every account that it has closed gets a full filter for good, and so costs those bytes, and is treated as before.
Most requests that were truly released now end as `lapsed` with `said_unpaid`, since an account has usually spent more than the sum since its backup.

## What is left
A request lapses, and is never paid again, if its payee has since lost or dropped takings that could hide it, or says that it was not paid and the sums cannot show that. So does an unmarked one that stood behind a request which was not paid,
if the payee holds another payment of the same sum. The closed books keep only sums, so a history in which the request was paid and one in which another payment of that sum was paid leave the same records.
The members must settle it between them. `a_lapsed_request_ends_even_if_its_payee_has_lost_its_disk_too` is expected to fail.

A new payment on a guest, or on a very old backup that was put back by hand, is not made if the device restarts before its ward, or its payee, has answered. The closed books do not keep its mark, so the disk is then just like a backup whose request
a forgotten life has shown as released. It is shown as released or lapsed, and must be keyed in again. So must one whose payee is silent for over a day. `so_is_one_on_an_old_backup…` is expected to fail, and seed 19 of `harrow swarm --days 9`, with or without `--tills`, seed 104004 of `--steward --days 12`, and 3 of 200 seeds of `--days 12` (200015, 200073 and 200141) meet the same.
A filter of every mark would tell the two apart, but each restart, guest and till's challenge would add to it until it ruled nothing out, and it would lengthen nearly every account's totals and statements. Restore with `harrow recover`, which avoids this.

No fix is left to try for either part. In each, two histories that need opposite outcomes leave the same disk, totals and payee, and the handset gives the one answer that is true in both: it does not pay, and says what it knows.
Only a record of every closed order could separate them. A clock could too, but a wrong one would then pay what had been shown as released.
A review weighed keeping the mark of any request that is keyed in when the disk's last order is over five days old. That is safe, but a member who pays once a week and switches off in between would fill the filter within a year or two. It was not built.

## Review
A second reader found four holes, and each now has a test in the same file.
- A refused request came back as released, which is bug 65.
- Anyone could record a true "not paid" while a payment was on its way, and replay it to a restored handset a week later. The question now bears a challenge (`an_answer_to_an_earlier_question…`).
- A payee who denied a payment that a running device had never heard the end of was paid again. A request over a day old is now never signed again (`a_payee_who_denies…`).
- A request whose payee had left stayed pending for ever. It lapses after five questions (`a_request_lapses_if_its_payee_has_left…`).

By reading, an unmarked request behind a released one is never taken for another: it lapses if the payee holds any payment like it.
The replaced test was as strict about the money and stricter about the outcome. `a_payee_that_has_lost_its_disk…` keeps its demand for a lapse.

A later reader attacked the rejoining of the line. No backup, from before, during or after it, has a request paid twice, since its order is marked. But the two rules that stop a doubtful request looked only at the line,
and missed one that had stepped aside. So a refund was made again though the forgotten one had been found ([bug 6](06-refunded-twice.md)), and a payment was made though another handset had taken over ([bug 5](05-old-disk-pays-again.md)).
Both now look at every request that may yet be signed (`a_refund_that_waits_for_a_silent_customer…` and `a_payment_that_waits_for_a_silent_payee…`).

A third reader had `c985e28` and `7b2ac43` each close a ward's books on real processes, and then started this version on their folders. The closing verified, and the audit gave the same balances. A wiped witness copied the totals, and a blank handset and an old one each paid.
`an_upgrade_keeps_closed_books…` in `crates/daemon/tests/upgrade.rs` keeps one witness's folder from each. The desk's copy of the totals has the same type, and was only read.
`a_young_request_on_an_old_backup_keeps_one_outcome…` is stricter than the test that it replaced: it still demands one outcome and the matching balance over two restores, in four cases instead of two.
