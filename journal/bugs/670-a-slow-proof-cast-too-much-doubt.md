# 670. A slow proof marked a text that was in order, and let an old one in behind it
**State:** fixed by [texts by tenure](../texts-by-tenure.md). **Found by** `a_texts_id_with_no_start_is_stored_once…`, which failed now and then, and the outside check's `texts_from_a_blank_handset_and_then_a_backup`.

## How it showed
- An old disk repeats "Eggs?" and writes "Milk?". Now and then "Milk?" came marked *may be out of order*.
- A text waits in a backup. Its sender writes a later one from a blank handset, to a reader who has just started, and then restores the backup. 0.4.0 gave the old text up. Now it came last, marked.

## Cause
Both came with 834bd060, which marks a text that a second handset may have passed. The reader bounds the text's age by how long it had waited when the challenge came. A challenge that is lost, or waits for airtime, widens that bound past the latest stored text.
- The reader ignored what else it knew. "Milk?" follows a repeat of "Eggs?" on its own disk, so it is later whatever the times say.
- It kept that doubt as it keeps an old backup's, after which no text counts as overtaken. But the doubted text came from the running life, which is later than every life that has ended.

## Fix
`Order::MayBePassed` is a doubt of its own. It needs a stored text that the speaker's lineage neither holds nor has repeated, and it still overtakes the texts of ended lives.

## Tests
In `crates/post/tests/histories.rs`, both seen to fail first: `a_text_behind_a_repeat_of_all…` and `a_backups_text_is_overtaken_though…`. The two tests that found it are unchanged.

## Tried
The first form let a doubted text overtake those behind it on its own disk. `texts_arrive_once_and_in_order_whatever_happens` caught that.

## What remains
A reader who was off when a replaced handset wrote its first texts still marks those. It has no clock that runs while it is off. `a_replaced_handsets_text_is_not_marked…` is expected to fail.
