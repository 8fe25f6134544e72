# 843. Of 240 new writers, half were never read
**State:** fixed.

## How it showed
A model, testing the limits. 240 members wrote to a handset that was off for four hours. 132 texts were stored after 14 hours, and the same 132 after 72.

## Cause
A handset keeps 64 conversations that have proved nothing. Each was dropped, with its challenge's nonce, before its proof came back.

## Fix
The first nonce is a keyed hash of the two members, as a SYN cookie is, so it needs no memory. A node does not queue a challenge or an urgent report that it still holds.

## Tests
`the_texts_of_240_new_writers_all_reach_a_reader_whose_challenges_queue`. On real processes all 240 were stored after 6 hours and acknowledged after 7, as from writers who are known.

## Cost
None on the air.
