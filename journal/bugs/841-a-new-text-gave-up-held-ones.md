# 841. A new text gave up those that were held
**State:** fixed.

## How it showed
A model, testing the core. On a member's second replacement her first two texts were held, and the third gave both up. By reading, it also found that the automatic reminder did the same, and that a confirmed text was held again by a restart.

## Cause
A text that is written before the handset has read an earlier takeover has no tenure, and nothing else ordered it. `Post::write_with` took any new text for the member's word against the held ones. A confirmation was kept only in memory.

## Fix
- The reader says how long ago it stored its latest. A text that is younger, by its sender's own timer, follows it. So a plain second replacement holds nothing.
- A new text waits behind held ones. Only the member's confirming a later one passes them over, and they show as overtaken once that has been stored.
- A confirmation is saved with the name of the reader's latest. It is then true on any image of the disk.
- A text that is written on an image from before a takeover was given up when the member took the account back. The same timers show that nothing passed it, and it is now held.

## Tests
`the_first_text_on_a_second_replacement_arrives_unasked`, `a_text_is_held_if_another_replacement_has_come_and_gone…`, `a_new_text_waits_behind_those_that_are_held…`, `an_automatic_reminder_gives_up_no_held_text`,
`a_confirmed_text_is_not_held_again_by_a_restart`, `a_held_text_goes_back_only_once…`, `a_text_that_is_written_on_an_old_image_is_not_given_up…`.

## Cost
A held text now holds up its conversation until the member answers.

## What is left
If either handset restarts between the writing and the question, the timers prove nothing, and the text is [held](../asking-before-giving-up.md#what-remains).
