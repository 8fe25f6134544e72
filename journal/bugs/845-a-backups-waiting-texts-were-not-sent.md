# 845. A backup's waiting texts were not sent, if anything had been keyed in
**State:** fixed.

## How it showed
By reading. The outside check had been given an excuse for it. A client that repeated one of those texts on the blank handset also had those behind it given up.

## Cause
A conversation had one outbox, so a backup's could only take an empty one's place. And a repeat whose first try had never arrived counted as a text of the new tenure.

## Fix
The sender plays the backup's disk for a while: each of its waiting runs goes under its own life and positions, at its place in the list, and the reader's rules decide (`outgoing/line.rs`).
The reader counts a request under the lowest tenure of any of its tries (`keys.rs`). The excuse is gone from the outside check.

## Tests
`an_added_backups_waiting_texts_go_before_one_that_waits_on_the_disk`, `…go_back_if_a_later_one_has_been_stored`, `repeats_whose_first_tries_never_arrived_overtake_no_text…`, and the random plays.

## Cost
One handshake for each such run.
