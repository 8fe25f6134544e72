# 341. A payment was refused across a cut, though a higher limit or a thaw was in force
**State:** fixed. Found by a model, testing payments on real processes.

## How it showed
A member visited another village, the valley was cut, and the steward raised her limit. Her handset refused by the old one.

## Cause
It took the word of any relay that had heard a quorum of any ward.

## Fix
Each view bears its seat's edition, and one that is ahead of the handset does not count towards the five of bug 340.

## Tests
`a_payment_is_not_refused_on_the_word_of_a_relay_that_lacks_what_the_witnesses_hold`.

## Cost
One more number in a check's answer, and the costs of bug 340.
