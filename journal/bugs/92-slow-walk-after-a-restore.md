# 92. A restored handset took hours to pay again
**State:** partly fixed. A handset that holds a request from before its ward's statement came still walks the whole way, as in the first case. It gives no wrong answer meanwhile.

## How it showed
In seeds 17 and 27 of `harrow swarm --tills --days 9`. A backup that was over a hundred numbers behind took four hours to pay in the first, and had not paid after six in the second.

## Cause
Only a blank handset, or one behind the closed books with no request to trace, went on from the number that a statement gives. Any other walked. Each step costs an order,
and a delivery of the forgotten certificate, and a handset has 36 seconds of airtime in an hour.

## Fix
`wallet/purse/short_cut.rs`. After six unknown orders in a row the device asks for a statement, and skips to where a blank one would resume, if that is six or more ahead. Everything before that number has been receipted.
It skips only while nothing is signed, and only if each request in its line was keyed in since its start and after the statement came. No life or device can have paid such a request at a number that the statement covers.
For each request that it is tracing it first walks six numbers, and then leaves the rest to the payee, as it does with closed books ([bug 23](23-lapsed-with-no-outcome.md)).

Tried and dropped: skipping only once the payee had shown the certificate of every traced request. In both seeds the payee did not.
Also undone: skipping with a request from up to 15 minutes before the statement. The two seeds then paid in 36 and 22 minutes, but a request could be paid twice (see the review).

## Tests
In `crates/ledger/tests/stories/closing_the_books.rs`: `a_backup_that_is_thirty_payments_behind…`, and the controls `a_device_does_not_skip_the_number_at_which_its_request_was_paid`,
`nor_if_a_copy_of_its_disk_has_paid_it_within_minutes` and `a_backup_does_not_skip_a_certificate_that_a_payee_is_still_owed`.
The two seeds have not been played with the rule as it now stands, and may well be as slow as they were.

## Cost
One statement for each long walk. A handset that has skipped does not know whom the forgotten payments went to. So, like a blank one, it refunds none of the takings that it held by the button ([bug 6](06-refunded-twice.md)),
and from then on looks out for a rival. A traced request that was refused or released far along the open numbers now lapses. The airtime was not measured.

## What is left
A request from before the start, or from before the statement came, may have been paid at any number by a copy of the disk. The handset walks until it has ended, at one to four minutes for each number in those seeds.
So leave a restored handset on, and in reach of a relay, until its balance is checked, and only then pay.
`nor_does_one_on_which_a_payment_is_keyed_in_at_once` and `nor_does_one_that_restarts_after_a_new_payment_was_keyed_in` are expected to fail.

## Review
A second reader had one request paid twice. It was keyed in on a restored handset that was out of reach. A copy of that disk paid it, and the first handset came back within the 15 minutes and skipped that number.
The allowance is gone, and `a_backup_that_is_thirty_payments_behind…` now keys its payment in after an hour. Its earlier form is the first of the two expected failures. A blank handset has the same hole, which is [bug 95](95-a-copy-of-a-blank-handset.md).

A payee who is away still gets its certificate, and the balance is right. By reading, a skip over any spending releases each refund in line, so none is made twice.
