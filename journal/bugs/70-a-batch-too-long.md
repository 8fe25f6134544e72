# 70. A padded batch left a certificate too long for a parcel, and no witness that lacked it could wake
**State:** fixed.

## How it showed
In a review of [bug 27](27-a-thief-locks-an-account.md). Cheats padded a batch with absurd orders until it just fitted in a parcel, and the ward certified its one sound payment.
With the votes and objections it no longer fitted, so the certificate could not be shown to anyone. A witness that had been off waited for it, and was still not awake three hours later.

## Cause
A batch was bounded by its count of orders and not by its length. An absurd order takes about 25 bytes, and seven lists of objections up to 580.
The paper behind a vote, which now holds prevotes, and a ballot that holds a clearance could outgrow a parcel in the same way.

## Fix
A witness takes no batch of over 360 bytes, which is twice what a clerk aims for. A clerk whose tray has been stuffed beyond that halves it.

## Tests
`no_batch_leaves_a_certificate_or_a_paper_that_is_too_long_to_hand_on` in `crates/ledger/tests/stories/clogging.rs` is the first case.
`whatever_goes_with_a_batch_fits_in_a_parcel` in `crates/node/tests/largest_exchange.rs` measures the longest message that can hold a batch.
`a_clerk_whose_tray_was_stuffed_to_the_brim…` in `market_cheats.rs` checks the halving, on a tray of 65 orders, and fails without it.
Offers alone do not reach 360 bytes, since a clerk closes its batch at a frame. So `absurd_offers_do_not_make_a_batch_too_long…` is also played with frames of 600 bytes, and fails if the clerk halves only by the count of orders.

## Cost
A witness encodes each batch that it hears once more, which was not measured. No format changes. Certificates of any length still verify.
