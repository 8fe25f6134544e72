# 357. Six cases that repeated and unordered texts still get wrong
**State:** four are fixed. The fifth is a stated limit, and since [texts by tenure](../texts-by-tenure.md) has no mark. The second is [bug 494](494-a-repeated-sale-asked-twice.md).

## How it showed
A model, testing the fixes for [355 and 356](README.md) on real processes. Each case repeated twice, and passed without its trigger.

| steps | result | cause, by reading | in 0.4.0 |
|---|---|---|---|
| Two texts wait in a backup. A blank handset repeats the first one's `id`, and the backup is restored | The second is given up | `store_in_order` doubts the latest life only if the key was stored already | yes |
| A sale that asked its customer by radio is paid. An earlier backup is restored, and the request is repeated | The customer is asked again, under a new number | `sell` draws a number, and `ask_customer` sends no key | yes |
| A text waits in the sender's backup, and a later one is sent from a blank handset. The reader saves a backup and recovers blank. The sender restores, and the reader adds that backup | Out of order, with no mark | `unordered_with` takes the date on which a life was first heard for the order of writing | yes |
| A text waits in a backup. A blank handset sends a later one and repeats a delivered `id`. The backup is restored | The old text arrives last, marked | A duplicate calls `doubt_latest` | **no** |
| An `id` that 0.4.0 delivered is repeated after an upgrade and a restore | Stored twice | The first try bore no key | yes |
| Both ends recover blank, the `id` is repeated, and the reader adds a backup | Stored twice | The merge goes by origin, and not by key | yes |

As second reader, it also found these weaker than before: the plays of `forks.rs` that edit rows, `…is_held_back_however_often…`, `a_very_old_backup_does_not_put…`, which is now expected to fail, and the excuses for T3 in `known.py`.

## Fix
- **A repeat changes nothing in the record of order.** It used to clear the latest text, which was wrong both ways. The recipient keeps each try's origin under its key, so it sees when its latest text
  is only a repeat of one in the lineage that is now speaking. It turns a text down only with the text in hand, since the key may show that it is stored.
- A merge knows two texts with one key for one.
- A life that had ended when it was first heard is noted. Its date is then only a bound, so its texts are marked where that date alone puts them behind another's.
  Only lives that no shared life parts are compared: before, one undated life marked a whole history.
- A keyed text is marked if a keyless one with its words came from a disk that its sender has lost. A new text with those words looks the same to both ends, so dropping it would lose texts.

Considered, and not built: letting no keyed text overtake another. Clients that send no `start` would then lose the order that 0.4.0 kept for them after a restore.

## Tests
In `crates/post/tests/histories.rs`, each seen to fail first: `nor_does_one_whose_first_try_never_arrived`, `a_repeat_does_not_undo_an_order…`, `a_backup_that_holds_the_first_try…`,
`a_backups_text_says_that_it_is_unordered…` and `a_repeat_whose_first_try_bore_no_key_says_so`. `and_is_stored_once` is expected to fail.

## Cost
An overtaken text crosses the air once before it is turned down. A row for each repeat, and for each life that is heard late.
