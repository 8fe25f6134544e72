# 92. A restored handset took hours to pay again
**State:** fixed. A handset still walks where only the orders themselves can decide a request in its line, such as a refund.

## How it showed
In seeds 17 and 27 of `harrow swarm --tills --days 9`. A backup that was over a hundred numbers behind took four hours to pay in the first, and had not paid after six in the second.

## Cause
Only a blank handset, or one behind the closed books with no request to trace, went on from the number that a statement gives. Any other walked. Each step costs an order,
and a delivery of the forgotten certificate, and a handset has 36 seconds of airtime in an hour.

## Fix
`wallet/purse/short_cut.rs`. After six unknown orders in a row the device asks for a statement, and skips to where a blank one would resume, if that is six or more ahead. Everything before that number has been receipted.
It names its pending requests in the question, and the witnesses stop short of any order that bears one's mark ([bug 95](95-a-copy-of-a-blank-handset.md)). So it does not matter when they were keyed in, or whether the handset has restarted since.
It skips only while nothing is signed. For each request that it is tracing it first walks six numbers, in case that had no mark, and then leaves the rest to the payee ([bug 23](23-lapsed-with-no-outcome.md)).

It walks on while its line holds a refund, which it must compare with each forgotten payment ([bug 6](06-refunded-twice.md)), a request that a takeover would release ([bug 5](05-old-disk-pays-again.md)), or one that may have been signed with no mark.
The last two are met within the first numbers, unless the handset was lost with them pending.

Tried and dropped: skipping only once the payee had shown the certificate of every traced request. In both seeds the payee did not.
Also undone: skipping with any request from up to 15 minutes before the statement. A second reader had one paid twice, by a copy of the disk within those minutes.

## Tests
In `crates/ledger/tests/stories/closing_the_books.rs`: `a_backup_that_is_thirty_payments_behind…`, `nor_does_one_on_which_a_payment_is_keyed_in_at_once` and `nor_does_one_that_restarts…`.
The controls are `a_device_does_not_skip_the_number_at_which_its_request_was_paid`, `nor_if_a_copy_of_its_disk_has_paid_it_within_minutes` and `a_backup_does_not_skip_a_certificate_that_a_payee_is_still_owed`.
Seeds 17 and 27 pass. They also passed just before the search was built, so it is the stories that show it.

## Cost
One statement for each long walk, or two if a payment is keyed in while the first is on its way. A handset that has skipped does not know whom the forgotten payments went to. So, like a blank one, it refunds none of the takings that it held by the button,
and from then on looks out for a rival. The airtime was not measured.

## Review
`a_backup_that_is_thirty_payments_behind…` was for a time eased to key its payment in after an hour, with its first form kept as an expected failure. A second reader found that this hid nothing, since the first form went on running, but that it was no fix.
That form is `nor_does_one_on_which_a_payment_is_keyed_in_at_once`, and passes with its limits unchanged.
A later reader attacked the skipping with copies of one disk at a large market ([bug 96](96-restarted-market-day.md)), and found nothing. What that reader found in the closed books is under [bug 95](95-a-copy-of-a-blank-handset.md).
