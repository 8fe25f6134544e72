# 671. After a recovery, a program that followed the feed missed payments and texts
**State:** fixed. **Found by** a model, testing the API on real processes.

## How it showed
A program was at notice 4. The handset was replaced, and a text and four payments came. `after=4` gave three notices, and none of the documented signs of a replaced disk.

## Cause
A new disk numbered its feed from 1, and an old one from where it had been. Once that passed the program's number, nothing showed the change.

## Fix
The feed leaps by a random length of up to 2^36 at a recovery, on an empty disk, and on one that is seen to be a copy. The program then sees that numbers are missing or, if the lost disk had leapt further, that `last` is below its own.
A disk that is put back unseen cannot know, as in [247](247-a-late-taking-in-no-day.md).

## Test
`the_feed_of_a_new_or_an_old_disk_uses_no_number_again`.

## Cost
Numbers no longer fit in 32 bits, which is an upgrade step.

## Tried
Leaping at any start with an empty feed. That changed what the archived exchanges answer.
