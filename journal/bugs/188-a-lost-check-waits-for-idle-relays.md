# 188. A balance stays unchecked for hours if the first three tries of its check are lost
**State:** fixed. Seats now queue what they cannot afford, so later tries no longer wait for idle relays. They are still spread over 10 s for each member of the ward.

## How it showed
Up to 4 of 24 restarts on a simulated ordinary day, in [fresh-checks.md](../fresh-checks.md). A model that read the journal found that it had no row (K22).

## Cause
Later tries of a routine check wait for idle relays, for 12 hours at most. A handset cannot tell a lost question from one that a seat has shed because a whole valley is asking.

## Fix
None was tried. The check does end, and a payment that needs it or *Check now* skips the wait. Asking sooner costs airtime when thousands start together, and has to be measured on those days.

## Tests
`a_check_whose_first_tries_are_lost_is_soon_made_again_among_busy_relays` is expected to fail.

## Cost
None.
