# 458. A handset that knew of a curb refused nothing until it had the whole log
**State:** fixed. Found by `a_handset_that_missed_a_curb_has_its_payment_refused_ahead_of_the_admissions_too`.

## How it showed
A frozen member's payment was refused after 34 to 110 minutes if the handset heard of the freeze before it signed, and within minutes otherwise.

## Cause
A refusal counted no view from a witness with a later edition, and waited for a relay to say that nothing was missing. The handset lacked 100 admissions.

## Fix
No amendment before a curb can undo it. Where the curb alone decides, views count up to its number, and no relay's word is needed. A view from beyond it still does not count, since that may be a thaw.

## Tests
That test, with its payment moved by 0 to 11 s, failed 12 times of 12 before and passes 12 of 12.

## Cost
None.
