# 357. Six cases that repeated and unordered texts still get wrong
**State:** open; no fix has been tried.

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

## Tests
`nor_does_one_whose_first_try_never_arrived` and `a_repeat_does_not_undo_an_order…` are expected to fail, for the first and the fourth. The others have no test yet.
