# 178. A replayed question lifted a freeze after a restart
**State:** fixed.

## How it showed
A model, reading the code, with a story.

## Cause
A last page of curbs removes all later ones, and the serials that stop replays were kept only in memory.

## Fix
The relay saves the serial of the last question that brought curbs, in the same commit. Pages are taken only from the one session that it has promised, so one serial is enough.

## Tests
`an_old_question_that_is_played_again_after_a_restart_lifts_no_freeze`

## Cost
One row.
