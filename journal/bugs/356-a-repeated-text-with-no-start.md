# 356. A text's id, repeated with no `start` after a restore, was stored twice
**State:** fixed. It is what was left of [225](225-a-text-sent-twice.md).

## How it showed
`harrow text --id 1`, an old disk put back, and the same command again. A test that was expected to fail held it.

## Cause
Only the sender's disk knew the id.

## Fix
A text with no `start` bears 64 bits of the hash of its id and body. The recipient saves that key with the text, and acknowledges a second such text without storing it.
Backups carry the keys. With 32 bits, 10,000 such texts between two members would lose one in about one case of a hundred.
A repeat was first written at some earlier time, so it overtakes no other text.

## Tests
`a_request_that_is_repeated_on_an_old_or_a_blank_disk_is_stored_once` and `a_repeat_overtakes_no_text` in `crates/post/tests/histories.rs`.
On real processes, `a_texts_id_with_no_start_is_stored_once_though_an_old_disk_repeats_it` looks at the reader's inbox. It replaces a test which demanded that a handset with no radio refuse the repeat.
That handset cannot tell it from a new text, so it would have to refuse every text with no `start`.

## Cost
71 bits on each text with no `start`, and a row on the reader's disk. The pages send `start`.

## What is left
A first try with `start`, or from 0.4.0, bore no key. A reader who has lost their disk gets the repeat.
