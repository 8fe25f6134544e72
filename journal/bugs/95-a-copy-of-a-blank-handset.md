# 95. A blank handset paid a request again that a copy of its disk had paid
**State:** fixed, unless the handset's own clock also loses five days while it runs.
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

The closed books cannot be searched. They are closed on nothing under five days old, so a request is carried past them only if it was keyed in under a day ago, in this run. Any other is left to its payee, as one in an old backup is ([bug 23](23-lapsed-with-no-outcome.md)).

Not built: having witnesses refuse an order whose mark they have seen. It would fail once the books were closed on the first order, and would change the rules for voting.
## Tests
`nor_does_a_blank_handset_whose_disk_was_copied_with_a_request_on_it` in `stories/closing_the_books.rs` is the first case. `stories/copied_disks.rs` has the closed books, an answer to an earlier question, a lying witness,
and a story in which backups and running copies come and go by chance.
## Cost
`AskStatement` and a statement of the member's own ward have one more bit, and 16 more bytes when a device that means to skip has something pending. No saved type has changed.
A blank handset needs a second statement before it pays if a request is keyed in while its first question is on its way. The time was not measured.
A payment that has waited over a day on a blank handset, whose account has closed books, is no longer made. It is shown as released or lapsed, and must be keyed in again.
## What is left
A handset measures that day by its own clock. If the clock is set back, or stands still, by five days or more between the keying in and the ward's answer, and a copy has paid the request meanwhile, it is paid again.
The closed books keep only sums, so to the handset this is just like any replacement's first payment. `nor_if_its_clock_has_stood_still_meanwhile` is expected to fail. Switch a handset off before its backup is restored on another.
