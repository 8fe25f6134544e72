# 103. A household that each gave the charter could never finish recovering
**State:** fixed.

## How it showed
In a review. `harrow recover --charter FILE` answers "now the same for" the next housemate. When they did the same, it asked for the first one's words again, and so on without end.

## Cause
A blank handset forgot all words whenever it was given a charter, in case a key had been moved.

## Fix
It forgets only the keys that the new charter no longer lists.

## Tests
`a_blank_handset_keeps_the_words_that_it_has_when_it_is_given_the_charter_again` in `crates/daemon/tests/upgrade.rs`.

## Cost
None.

## Review
A second reader found no hole, by reading.
