# 386. Two handsets with one key put texts out of order with no mark, and the feed marked none
**State:** the reader is told. The order stays a known issue ([355](355-a-text-that-nothing-orders.md)). **Found by** a model, reading that bug's proof.

## How it showed
One handset writes out of earshot, the other delivers a later text, and the first comes back.

## Cause
A running life was taken to be the only one, so its texts were always the latest. The feed's entry had no field for the mark.

## Fix
A proof says how long its life's texts have waited. If the latest text is outside its lineage, and may have been stored within that time before the challenge, they are marked.
Only lengths of time within one run of each handset are compared, and they decide a mark, never a delivery. The feed takes its mark from the inbox.

Not built: marking the first text of every new history. That needs no field, but would mark the first text from each replacement handset.

## Tests
`texts_that_a_second_handset_has_passed_say_so` failed first. Its control is `two_handsets_that_take_turns…`. `the_feed_marks_the_texts_that_the_inbox_does` was written with the field.
The proof's pinned bytes in `wire.rs` changed.

## Cost
One bit on a proof with no backlog of its own, and about ten otherwise. A replacement's text that waited through its reader's restart is marked, though it is in order.
