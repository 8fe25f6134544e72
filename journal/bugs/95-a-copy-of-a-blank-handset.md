# 95. A blank handset paid a request again that a copy of its disk had paid
**State:** fixed for a blank handset, and for one that `harrow recover` has restored. A guest, or a backup that was put back by hand, is safe unless its own clock also loses five days while it runs.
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

The closed books cannot be searched, but they keep the marks of takeovers, which is all that a blank or restored handset draws ([bug 23](23-lapsed-with-no-outcome.md)). Its request is carried past them only if its mark is not there.
For any other request the device goes by age. Books are closed on nothing under five days old, so it keeps one that was keyed in under a day ago, in this run, and leaves the rest to their payees.

Not built: having witnesses refuse an order whose mark they have seen. It would fail once the books were closed on the first order, and would change the rules for voting.
## Tests
`nor_does_a_blank_handset_whose_disk_was_copied_with_a_request_on_it` in `stories/closing_the_books.rs` is the first case. `stories/copied_disks.rs` has the closed books, a clock that has stood still, an answer to an earlier question, a lying witness,
and a story in which backups and running copies come and go by chance.
## Cost
`AskStatement` and a statement of the member's own ward have one more bit, and 16 more bytes when a device that means to skip has something pending. No saved type has changed.
A blank handset needs a second statement before it pays if a request is keyed in while its first question is on its way. The time was not measured.
A payment that has waited over a day on a guest, or on a backup that was put back by hand, and then meets closed books, is no longer made. It is shown as released or lapsed, and must be keyed in again.
## What is left
A device measures that day by its own clock. If the clock is set back, or stands still, by five days or more between the keying in and the ward's answer, and a copy of the disk has paid the request meanwhile, it is paid again.
The same holds on any handset for an account whose books were first closed before takeovers were kept. To the device this is just like any first payment from a spare one, and keeping every mark would soon fill any filter.
`a_guest_whose_clock_has_stood_still…` is expected to fail. Switch a device off before its backup is restored on another.
