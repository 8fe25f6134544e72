# 821. A handset was stood down by its own takeover
**State:** fixed.

A model, reading the code for bug 820, suspected it, and a test of the payer alone showed it. It was not seen on real processes.

## How it showed
A new handset signs a payment as its takeover. The request is then held, as a refund is that turns out to be doubtful, and the order is certified all the same. The handset stood down, and nobody held the account.

## Cause
To hold a signed request is to forget its order. `Payer::pass` then took the certificate for another handset's takeover.

## Fix
The order ends a request of this disk's, and is in the round of this disk's certified claim, in which no other device signs. Such a takeover stands nobody down. It gives no tenure either, since the epoch has ended, so the handset takes over afresh.

A takeover that is signed while its number is being unlocked has no such round, and a restored backup can sign the very same. A handset that has let go of one cannot tell, so it still stands down and says so, and the member takes the account back.

## Tests
`a_takeover_that_is_certified_after_its_request_was_held_leaves_its_handset_taking_over` failed before.

## Cost
None on the air.
