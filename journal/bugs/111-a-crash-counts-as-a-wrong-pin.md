# 111. Five crashes in the middle of unlocking made a member wait, as if their PIN had been wrong
**State:** fixed.

## How it showed
In `storm_of_crashes`, with seed 9619, a handset was killed again and again while its member unlocked it with the right PIN. It then turned down their requests for over half a minute, which breaks promise A6.

## Cause
`Pins::check` saved a miss before it hashed the guess, so that pulling the battery would gain a guesser nothing. A crash during the hash left that miss on the disk, and five in a row began the wait.

## Fix
It hashes first, compares in constant time, and then makes one write before it answers, whether the guess was right or wrong. That write is made even if it changes nothing.
So the time, the disk's activity and the error from a full disk are the same for both. If the power is cut before the write lands, the guess is not counted and the guesser has learnt nothing. If it lands, a wrong guess is counted.
Whoever can read the file as it is written can read the keys beside it, and a PIN was never meant to stop them.

## Tests
In `crates/daemon/tests/secrets.rs`: `a_crash_in_the_middle_of_unlocking_does_not_count_as_a_wrong_pin`, which failed before, and `a_guess_that_cannot_be_counted_gets_the_same_answer_right_or_wrong`, which holds that write in place.
The first case, `storm_of_crashes` with seed 9619, was run again and kept every promise that it checks.

## Cost
None. A right PIN takes one write where it took two.

## Review
A second reader found no way past the limit, by reading. One lock is held from the test of the wait to the write, so parallel guesses take turns, and a client that hangs up does not stop the write.
The file is a byte longer after a tenth miss than after a right PIN. To use that, a guesser would have to limit the size of the handset's files to the byte, and whoever can do so can read the keys.
