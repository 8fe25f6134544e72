# 88. Restoring an older backup and then a newer one misordered the inbox
**State:** fixed by [texts by tenure](../texts-by-tenure.md). What follows is the earlier view.

## How it showed
The older backup's texts were listed after the newer one's, if the newer lacked them: they had been deleted, or it was from a replacement. A reply that only the newer backup held could be shown before the text that it answered.

## Cause
`add_inbox` in `crates/post/src/rows.rs` took every text that the backup lacked to be later than the backup. And when a backup added no received text, its sent ones kept their places in the backup's own numbering.

## Fix
A handset records how far it has got in each life of each sender, deleted texts included, and the relays' date at which it first stored a text of that life. A restore merges the two records (`Reached::add`).
Lives that both know fix the order, and the dates decide only between lives that nothing links. A life that an older version heard has no date, and comes first. Each text that the backup lacks then goes where its sender put it,
or at the end if it is later than all the backup's from that sender. Texts that an older version stored have no origin, so among themselves they go by the handset's clock.

The places of sent texts are always carried over to the new numbers. No sent text is placed before an earlier one to the same member, which a merge or a repair could also do.

## Tests
In `crates/post/tests/hostile/forks.rs`: `two_backups_give_a_conversation_in_order…`, `backups_of_one_handset_and_its_replacement…`, `a_newer_backup_that_adds_only_a_reply…`, `…though_both_members_began_again_from_blank_handsets`,
`the_backups_of_an_older_version…` and `a_date_that_has_gone_back…`. The random test there checks the order of sent texts, and a third of its seeds have dates that are missing or wrong. Seeds 0 to 3,999 of the one that merges pass.
`a_handset_saves_the_relays_date…` in `crates/sim/tests/runs.rs` shows that a whole handset records the date.

## Cost
A new table, with one row for each life of a sender that a text has come from. Nothing on the air.

## What is left
If sender and recipient both began again from blank handsets, nothing links the two sets of texts. If one set was also stored with no relay in earshot, the rows are the same whichever came first, but for the readings of
two handsets' clocks, and a blank one's may be wrong by any amount. The backup's texts are then listed first, since that is right for a backup that is given late to a replacement.
Wrong dates at the relays misorder two such sets too, as does a wrong clock if an older version stored both. Restoring the newest backup first avoids the first case.
`two_backups_give_the_inbox_in_order_though_both_members_began_again_and_no_relay_gave_the_date` in `forks.rs` is expected to fail.

## Review
The first fix read no date, and left every pair of unlinked backups misordered. A second reader found that it takes only one blank handset, if the sender has written in over 16 lives between the backups,
and that it could then [stop a text](100-overtaken-by-an-older-backup.md). The dates are from that review, as is [bug 101](101-a-backup-empties-the-archive.md).
A third reader found no hole in the dates, by reading.
