# 554. Five cases that the fixes for two handsets and damaged outboxes got wrong
**State:** fixed. **Found by** a model, attacking [386](386-two-handsets-out-of-order.md) and [389](389-a-ruined-page-took-later-texts.md) on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| Texts that were given up behind a lost one stayed so, though a backup then brought it. This came with 389 | A backup never lowered the count of ended texts | It reopens them, unless a later text has gone | `a_backup_fills_the_gap` |
| Texts that had been delivered since such a backup were shown as given up. This came with 389 too | The handset did not ask | They are reopened, and the recipient acknowledges them. They are still shown so if a later text has been archived or deleted | `texts_that_were_delivered_since…` |
| A second handset that began with a backup had a text passed with no mark | A lineage was taken to hold the latest text if it had that life at all | It must have that position | `a_passed_text_says_so_though…` |
| A merge listed two handsets' texts as 1, 3, 2, with no mark | It orders whole lives | A life is marked if the one before it goes further in the other record | `two_handsets_texts_say_so…` |
| A merge put a text that had waited behind a later one | A life was dated by its arrival | Its proof's wait is taken off | `a_merge_dates_a_text…` |

The first three tests were seen to fail before. For the others, only the finder's script was.

One of its leads held too. A repeat lost its key with its ack, so a repair that sent it again had it stored twice. A text now keeps its key: `a_repeat_is_stored_once_though_its_ack…` failed before.
