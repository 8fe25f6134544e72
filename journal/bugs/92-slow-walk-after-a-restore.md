# 92. A restored handset took hours to pay again
**State:** partly fixed. A handset that restarts with a request in its line, or is slow to reach its ward, still walks the whole way. It gives no wrong answer meanwhile.

## How it showed
In seeds 17 and 27 of `harrow swarm --tills --days 9`. A backup that was over a hundred numbers behind took four hours to pay in the first, and had not paid after six in the second.

## Cause
Only a blank handset, or one behind the closed books with no request to trace, went on from the number that a statement gives. Any other walked. Each step costs an order,
and a delivery of the forgotten certificate, and a handset has 36 seconds of airtime in an hour.

## Fix
`wallet/purse/short_cut.rs`. After six unknown orders in a row the device asks for a statement, and skips to where a blank one would resume, if that is six or more ahead. Everything before that number has been receipted.
It skips only while nothing is signed, and only if each request in its line was keyed in since its start and at most 15 minutes before the statement came. No other life or device can have ended such a request.
For each request that it is tracing it first walks six numbers, and then leaves the rest to the payee, as it does with closed books ([bug 23](23-lapsed-with-no-outcome.md)).

Tried and dropped: skipping only once the payee had shown the certificate of every traced request. In both seeds the payee did not.

## Tests
In `crates/ledger/tests/stories/closing_the_books.rs`: `a_backup_that_is_thirty_payments_behind…`, and the control `a_device_does_not_skip_the_number_at_which_its_request_was_paid`.
The two seeds were run again. They pass, and the payments take 36 and 22 minutes.

## Cost
One statement for each long walk. A handset that has skipped does not know whom the forgotten payments went to. So, like a blank one, it refunds none of the takings that it held by the button ([bug 6](06-refunded-twice.md)),
and from then on looks out for a rival. A traced request that was refused or released far along the open numbers now lapses. The airtime was not measured.

## What is left
A request from before the start, or one that has waited over 15 minutes for the statement, may have been paid at any number by a copy of the disk. The handset walks until it has ended, at one to four minutes for each number in those seeds.
So leave a restored handset on, and in reach of a relay, until its balance is checked. `nor_does_one_that_restarts_after_a_new_payment_was_keyed_in` is expected to fail.
