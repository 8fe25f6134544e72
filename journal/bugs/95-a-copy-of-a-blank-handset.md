# 95. A blank handset paid a request again that a copy of its disk had paid
**State:** open. It takes two running devices with copies of one disk.
## How it showed
In the review of [bug 92](92-slow-walk-after-a-restore.md). A payment is keyed in on a blank handset that has not yet reached its ward. Its disk is copied, and the copy makes that payment and another on a second device.
The first has stayed on. It comes into reach, and pays the request again.
## Cause
A blank handset goes on from the number that its ward's statement gives, whatever is in its line (`hear_statement` in `wallet/purse/mod.rs`). It assumes that only it can know a request that it has never sent.
## Fix
None has been built. Walking every open number would find the payment, but a replacement's first payment could then take hours. Asking the payee, as for closed books ([bug 23](23-lapsed-with-no-outcome.md)),
would make that payment wait for its payee, and lapse if they cannot tell. Either cost falls on every member who pays at once from a replacement.
## Tests
`nor_does_a_blank_handset_whose_disk_was_copied_with_a_request_on_it` in `stories/closing_the_books.rs` is expected to fail.
## Cost
None.
## What is left
All of it. By reading, a backup that is older than the closed books does the same with a request that it has not sent. Switch a handset off before its backup is restored on another. The payee can give the second payment back.
