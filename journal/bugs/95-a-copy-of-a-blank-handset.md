# 95. A blank handset paid a request again that a copy of its disk had paid
**State:** partly fixed. No clock decides it on a blank handset, on one that `harrow recover` has restored, or for a guest's request that is not yet signed. Elsewhere it takes two clocks that both lose five days.
## How it showed
In the review of [bug 92](92-slow-walk-after-a-restore.md). A payment is keyed in on a blank handset that has not yet reached its ward. Its disk is copied, and the copy makes that payment and another on a second device.
The first has stayed on. It comes into reach, and pays the request again.
## Cause
A blank handset went on from the number that its ward's statement gave, whatever was in its line. It assumed that only it can know a request that it has never sent.
## Fix
A request is carried past a number only if a statement shows that it was not ended there (`wallet/purse/short_cut.rs`). A device that means to skip names the marks of its pending requests in its question,
and the witnesses stop short of the first open order that may bear one. The device walks on from there, and so meets that order. A request that is keyed in after a statement came needs no search up to that statement's number.

That is enough for any number of copies and restarts. Every copy marks such a request, with the same mark. Three of the five signers are honest, and each holds every order from the end of the closed books to the number that it signs.
What they sign stays true, since settled numbers never change. A device that restarts has forgotten the statement, and asks again before it skips any further.

The closed books cannot be searched, but they keep the marks that have their top bit set. A blank or restored handset draws only those ([bug 23](23-lapsed-with-no-outcome.md)). A guest sets the bit when it signs a request from before its start,
as every copy does but the one run in which the request was keyed in. Such a request is carried past the closed books only if its mark is not there. If it is there, the request is never paid, whatever a clock or the payee says.

For any other request the device goes by age. Books are closed on nothing under five days old, so it keeps one that was keyed in under a day ago, in this run, and leaves the rest to their payees.
Its own clock and the date by radio must both make the request that young (`Payments::age`). A clock that has stood still cannot hide the days from the date, since a relay's frame opens only for a hearer who knows the date.

Not built: having witnesses refuse an order whose mark they have seen. It would fail once the books were closed on the first order, and would change the rules for voting.
## Tests
`nor_does_a_blank_handset_whose_disk_was_copied_with_a_request_on_it` in `stories/closing_the_books.rs` is the first case. `stories/copied_disks.rs` has the closed books, a clock that has stood still, an answer to an earlier question, a lying witness,
and a story in which backups and running copies come and go by chance.
## Cost
`AskStatement` and a statement of the member's own ward have one more bit, and 16 more bytes when a device that means to skip has something pending. No saved type has changed.
A blank handset needs a second statement before it pays if a request is keyed in while its first question is on its way. The time was not measured.
A payment that has waited over a day on a guest, or on a backup that was put back by hand, and then meets closed books, is no longer made. It is shown as released or lapsed, and must be keyed in again.
So is one that is keyed in on such a backup whose clock is over a day slow, before it has heard a relay.
A filter can match by chance, and then a new payment on a blank handset or a guest must be keyed in again. By calculation that is one in 700 with five marks in the account's filter, and one in 20 with twenty.
## What is left
Age still decides on a handset that was restarted or put back by hand, for an order that a guest has signed, and in an account whose books were first closed before marks were kept.
A request that a copy of the disk has paid is paid again there if five days pass that show on neither clock. That takes a device whose own clock stands still or is set back, together with a cheat who sets the date back as far,
or a clock that was five days fast and had heard no relay when the request was keyed in. If the request had been sent, its payee must also have lost the certificate, or deny it.
`nor_if_a_cheat_has_set_the_date_back_as_far` is expected to fail. Switch a device off before its backup is restored on another.

No fix is left to try that is better than the bug. To the device this history is just like a first payment from an old backup, with the same disk, clocks, totals and answer from the payee, and that payment must be made.
Only a record of every closed mark could tell them apart, and closing the books exists to drop such records. The other way out is never to make that first payment.
## Review
A second reader found that a clock still decided on a blank handset. When the filter had the request's mark, the handset asked the payee, and paid if the request seemed young and the payee held no certificate.
So it paid twice if the payee had lost its disk, and it paid what a copy had released. A match now ends the request (`a_blank_handset_does_not_pay_what_closed_books_bear_the_mark_of…` and `nor_what_a_copy_has_released`).
The guest's mark and the second clock come from the same review (`a_guest_whose_clock_has_stood_still…` and `a_restarted_handset_whose_clock_has_stood_still…`).
A third reader read these mends, looking for a request that is signed under both forms of its mark, or carried past books that have ended it, and found none. That was a reading, with no new test.

With two witnesses dead and a third that had missed the closing, a blank handset paid in all 14 seatings that were tried: within four minutes in 13, and after 25 in one (`a_blank_handset_pays_though_two_witnesses_are_dead…`).
