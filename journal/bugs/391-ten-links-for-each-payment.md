# 391. A tagged payment's link was repeated all day, and then released into the jam (J2, K10)
**State:** fixed, but for a till that restarts meanwhile. **Found by** a model, tracing `market-day` and `real-day`.

## How it showed
Payers handed the mesh 60,000 links an hour for 5,000 payments. Those that were never acknowledged went home, waited 20 hours, and crossed the valley together:
on `real-day` in valley 7, 3,491 links and their receipts took 44% of the relays' airtime in hours 28 to 32.

## Cause
The payer owed its link until a receipt covered it, though a tagged order says all that a link with no note does.

## Fix
Beside a tag, a link shows only that the payment is being made now. It has no nonce, so it never stopped a replay. The till takes the same from a certificate that a handset brings, and that is stamped since
the till's start. It then saves the order as its own link, and its first receipt says so. A third kind of receipt acknowledges a note, which is still sent until it arrives.

The till decides, and not the payer, since only the till knows when it needs a link. Backfill and takings from before its start still need one, so a blank till's 2,000 old tags pay none of its new sales.

## Tests
`a_tagged_payment_needs_no_link_once_it_is_receipted…` failed first, and `and_is_shown_as_paid_though_it_was_opened_before…` was expected to fail.
`but_its_note_is_sent…`, `a_tag_from_before_a_blank_tills_start…` and `nor_does_one_that_a_witness_shows_it` guard the limits. `and_though_the_till_has_restarted…` is what remains.

## What it gained
Links fell from about 13,000 to 2,000 a quarter of an hour in valley 6. **The waits at the stall gained little or nothing,** since links already ranked last on the channel: see [393](393-tags-tipped-the-market-over.md).

## What failed
The first rule also wanted a stamp under half an hour old, and no known rival. That left out late payments, and every till that had ever replaced another.
