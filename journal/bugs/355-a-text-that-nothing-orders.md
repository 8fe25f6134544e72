# 355. A text that nothing orders was never sent, or came out of order in silence
**State:** fixed by [texts by tenure](../texts-by-tenure.md), which also ends the mark. What follows is the earlier view.

## How it showed
Random storms of the outside check called a sender's latest text overtaken, and `known.py` excused that in all of them.
`harrow swarm --days 9 --seeds 459` fails on 0.4.0. Text t4 is stored at 937 s, its sender's disk is copied at 2,126 s, and the ack comes at 2,673 s. The reader then loses three handsets
and the sender one. Three later texts arrive, the image is put back at 786,987 s, and t4 is stored behind them. No disk holds it twice: the first copy went with a lost handset.

## A second reading of the proof
By a model that did not write it. The claim is that two devices which never heard each other have no order.

- **It holds for the order.** Both disks are the same in the two histories, but for clocks. Seed 459 is inside it: no disk that survives has seen both lives.
  The founding life is known to be the first, but only the demo and the simulator have one, so a rule on that would mend a seed and no handset.
- **It does not show that a handset must guess.** In both histories the recipient can see that it cannot tell: the text's life has ended, it never heard from that life,
  and its latest text is outside the lineage. 0.4.0 guessed "older" if the sender's disk was marked as restored, and "newer" if not. That mark says nothing of order.
- **It does not cover a life that the recipient heard** before that of its latest text. With one device at a time, such a text is truly older, and is still turned down.
  But "not sent" was more than anyone knew, since it may have reached a disk that is lost. The words are now "given up … before this one was confirmed".

## Fix
`Reached::order` has three answers. A text whose order is unknown is stored, and is `unordered` in the inbox, the command and the page. After it the recipient knows of no latest text,
so it overtakes nothing, and the rest of its run is marked too. The mark of a restore is gone from proofs and disks. Two backups that no link or date orders are marked when merged.

## Tests
`the_latest_text_in_a_backup_is_not_overtaken…` was expected to fail, and passes. New: `crates/post/tests/histories.rs` and `two_backups_that_nothing_orders_say_so…`.
`an_old_disk_that_comes_back_unannounced_holds_back_a_text_of_a_life…` and `…no_relay_gave_the_date` are still expected to fail.

## Cost
Where the old guess was right, a backup's old text was held back. It now arrives behind the later one, marked. So these had to change:

- `a_very_old_backup_does_not_put_its_text_behind…` is now expected to fail. `…is_held_back_however_often…` keeps only the case in which the recipient heard the life.
- The plays of `forks.rs` that edit rows forced the mark on every backup. They now allow a text behind a later one, only if the inbox marks it and the reader's disk has lost rows or was put back.
  Seed 88 does that: a reader who went back over 16 of the sender's lives has a gap in its record. The other plays allow nothing, as before.
- The outside story `…and_then_an_old_disk` now breaks T3, as `…an_old_image` did. `known.py` excuses no T4, and T3 only for a marked text.

The swarm's check is unchanged, and calls a marked text a breach.

## What failed
The entry for "no latest text" ends at position 0, and was at first taken for the run that a blank handset's first text follows. Six random tests hung on that.

## What is left
Two handsets that run at once with one key are both running lives, so nothing is marked. The feed's `stored` entry has no mark.
The late ack of [172](172-an-old-disk-among-busy-relays.md) was not touched: it is a delay that ends, and a shorter timeout adds load to relays that are already busy.
