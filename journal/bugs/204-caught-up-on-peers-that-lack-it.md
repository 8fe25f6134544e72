# 204. Relays that were wiped in haste caught up on each other, without the old certificates
**State:** fixed while two seats hold the history. See *Later*.

## How it showed
The outside check lost an absent payee's certificates when relays were wiped as soon as the last voted. In a story, such relays said that they had caught up while the two holders were away, which tells keepers that those may be wiped.

## Cause
A refill ended on any four peers, since five disks that are lost at once halt a ward. Five that are lost in turn do not.

## Fix
A peer that lacks old records itself says so, by the worth that it gives its memory. A refill needs one peer that does not, or all six.
A first form added a bit to each answer. That moved the timing of two of the simulator's tests of curbs, in which no relay is wiped, and they failed. In one, a handset refused a frozen payment after 616 s, where 300 are allowed. Those weaknesses are not mended here.

## Tests
`nor_do_five_that_were_wiped_in_haste…` failed first.

## What is left
An order that is over five days old has no certificate, and two peers' word for it could be two liars', who would have it reissued. So with five wiped in haste that history is not copied: `five_that_were_wiped_in_haste_get_the_history_back…` is expected to fail.
A hash of the history in each checkpoint would mend it, and was not tried. Nothing brings back what all seven have lost.

## Cost
Such relays say that they are catching up until a holder is back.

## Later
A peer now says when it lacks part of a span because it is refilling too. Where four do, the other two are believed. If both lied then, the ward would have no sound seat at all. The test passes, at one bit for each span.
One holder is not believed, since a single liar could then have an order reissued. So six that are wiped in haste still lose it.
