# 05. A lost handset came back, and made a payment that its replacement had released
**State:** fixed since by [holding the request](221-held-requests.md). What follows is how it stood before.
## How it showed
A payment had two votes when its handset was lost. A blank handset voided the number, and showed a checked balance without the payment, so the member paid again.
The old disk came back, found its number taken, and signed the request afresh at a later one.
## Cause
A device treated every order that it did not know as its own forgotten past, which a pending request must walk through.
## Fix
`wallet/purse/rivals.rs`. When a marked order that a handset does not know, and that is not a guest's, takes its open number, it releases:
- each request that was keyed in while it knew that it was at the head of the account, since no forgotten order can come after that;
- any other, if the order is a *takeover* and is the first unknown order that it meets. A device that knows that it is behind, as a blank or restored one does, sets the top bit of its marks to say so.
  An old backup meets its own forgotten orders first, which lack the bit. Requests that were keyed in on a disk known to be behind are left alone.

A handset that stays on until the books are closed on the takeover never meets it. Its requests are then over a day old, and are traced and never paid ([bug 95](95-a-copy-of-a-blank-handset.md)).

A request from the last 15 minutes of the present run is never released: nobody replaces a handset and finds it again so soon. No date is read.
A release is a void under the request's mark, so a request that was paid in a forgotten life is still found to be paid.

Tried and dropped: releasing every request from before the start. An old backup on which a new payment is keyed in, and which then loses power, lost it on 3 of the swarm's first 100 seeds.
Also dropped: comparing the radio's date with the order's stamp, for which see the review.

Built and undone: a second rule for guests, and for a replacement that was itself lost. It released one request for each unknown order that paid the same sum to the same payee.
With no look at the order's stamp, that dropped a wanted payment in 24 of the swarm's first 600 seeds, in whose storms a guest and the member's own handset each pay.
So the order had to be stamped after the request was keyed in, and some time before the device's start or before it heard of the order. With 15 minutes for both limits it dropped one in 5 seeds, and with 15 minutes and six hours in one, seed 279.
With an hour and six hours it dropped none, but only because the swarm's outages are shorter than an hour. It did drop one under a heavier workload ([bug 62](62-blind-spots.md)).

A second reader then had it drop a regular payment with no second device at all. The payment is keyed in on a backup under a slow clock, the clock is put right, and yesterday's equal payment seems to be the newer.
The rule also read a date that a cheat can set. It never showed a paid request as released, but it guessed at the member's wish from clocks. Without it, each request that the member keyed in is paid once, and shown as paid.

Holding the request until the member confirms it has the same trigger, and so meets the same seeds. It would leave the payment pending for ever wherever a client never confirms, so it was not built.
## Tests
`stories/lost_handsets.rs`: `a_payment_that_a_blank_handset_released_is_not_paid_when_the_old_disk_comes_back` (the first case), `what_was_pending_on_a_lost_handset_is_released_once_another_has_taken_over`,
`a_takeover_is_known_however_soon_it_came…` and `…though_the_date_has_been_set_back`. `what_was_pending_on_a_lost_handset_that_stayed_on…` is in `stories/closing_the_books.rs`. The controls are those there in which a new payment `goes_ahead` or `outlives_a_restart`,
and `a_regular_payment_is_made_though_the_clock_is_put_right…`, which fails with the rule that was undone.
## Cost
No message. One new row on the disk (table 0x2e). A mark has 31 random bits, and 15 beside a till's challenge.
A payment can be released that nobody cancelled, and the page says why ([bug 76](76-released-unasked.md)).
## What is left
Each of these is a pair of histories that leave the handset with the same disk and the same certificates, and that need opposite answers. Only the member knows which it was.
Asking them would take a new step in the API, and the payments of a client that lacks that step would stay pending for ever. That was not built.

- A request is still paid if the member paid again only from a guest, or if it was pending on a guest. The other history is a guest that pays beside the member's own handset, and then both payments are wanted.
  `what_was_pending_on_a_lost_handset_is_released_once_a_guest_has_paid_it_again` and `what_was_pending_on_a_lost_guest…` are expected to fail.
- So is one that was pending on a handset that had not yet caught up with the account when it was lost. The other history is a new payment on an old backup. `what_was_pending_on_a_replacement_that_was_lost…` is expected to fail.
- A new payment on a handset that has been replaced and is used again is released unasked, if the handset restarts or is 15 minutes in reaching its ward. The other history is this bug's first case.
  No money moves, and the member is told to pay again. `a_new_payment_on_a_handset_that_was_replaced…` is expected to fail.

No fix is left to try on the handset alone, for any of the three. A rule that reads only the disk and the certificates must answer both histories of a pair alike, and the clocks that might separate them were tried and dropped wanted payments.
In each, every request that was keyed in is paid at most once, and is shown as it ended.

Moving the account to a new key, which is advised for any lost handset, prevents all of these.
## Review
The first fix compared the radio's date with the order's stamp, and a second reader found it wrong both ways. It paid twice when the takeover came within five minutes or the date had been set back.
And it released an old backup's new payment when a guest finished a forgotten order late, since a stamp tells when an order was finished and not when it was signed. The bit in the mark replaced it.
Holding a request only where witnesses had voted for it was considered, but five reports can miss two votes, and a handset is as often lost before it has any.
