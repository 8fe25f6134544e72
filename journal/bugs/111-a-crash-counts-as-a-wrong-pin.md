# 111. Five crashes in the middle of unlocking made a member wait, as if their PIN had been wrong
**State:** open. It was found by the outside check, and no fix has been tried yet.

## How it showed
In `storm_of_crashes`, with seed 9619, a handset was killed again and again while its member unlocked it with the right PIN. It then turned down their requests for over half a minute, which breaks promise A6.

## Cause
`Pins::check` saves a miss before it hashes the guess, so that pulling the battery gains a guesser nothing. A crash during the hash leaves that miss on the disk, and five in a row begin the wait.

## Fix
None yet. It could hash first, and then save either outcome in one write before it answers. A guesser who cut the power before that write would have learnt nothing.

## Tests
`a_crash_in_the_middle_of_unlocking_does_not_count_as_a_wrong_pin` in `crates/daemon/tests/secrets.rs` is expected to fail.

## Cost
None.

## What is left
It takes five crashes in a row, each in the moment that a PIN is being checked. The member waits 30 seconds, or sets a new PIN with their recovery words. Nothing is lost.
