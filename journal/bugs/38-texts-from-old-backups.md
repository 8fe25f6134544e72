# 38. A text came twice after a very old backup, or out of order after a blank handset and then a backup

**State:** fixed by [texts by tenure](../texts-by-tenure.md). What follows is the earlier view.

## How it showed
A backup from over 256 starts ago delivered its unacknowledged text a second time. And when a member wrote from a blank handset and then restored a backup,
"meet me at noon" arrived after "not at noon after all".

## Cause
A recipient forgot all but 256 of a sender's lives. It also took any text that it had not stored, whatever it had stored since.

## Fix
A recipient forgets no life. That is about 6 bytes for each life from which it has stored a text, which is less than the text.

Once the later text has been stored, the earlier one cannot both arrive and arrive in order. The requirements promise order, and promise delivery against partitions, not against
the loss of a disk. So the recipient turns the text down, and the sender keeps it and shows it as [overtaken](../../docs/texts.md#overtaken-texts), for the member to write again.

The first version named the given-up run by one fixed life. The test of forking disks broke it: a second copy of the backup delivered the text after all. Naming it by the complement of its author's life mended that.

## Tests
In `crates/post/tests/stories.rs`: `a_backup_from_a_year_of_starts_ago…`, `a_text_that_a_blank_handset_has_overtaken…`, `an_old_disk_that_comes_back_unannounced…`,
`a_very_old_backup_does_not_put_its_text_behind…` and the control `a_backup_that_nothing_has_overtaken…`. `hostile/forks.rs` restores any backup at any time, with two devices for one key, and passed 4,000 seeds.
The pinned bytes of a proof in `wire.rs` were changed, since it has a new field.

The outside check's T4 demanded that an overtaken text be delivered, which T3 forbids. A second reader replaced it with [one as strict](../outside-runs.md#three-checks-that-were-replaced).

## Cost
A proof is one bit longer, and handsets from before this version cannot read it. An overtaken text is not delivered, and the member must write it again.

## What is left
Take two histories. In one, life A writes a text that never leaves, a blank handset's life B delivers another, and A's disk is put back. In the other, B comes first and is lost, and then
A writes its text and restarts. If the recipient never heard from A, and A's disk is not told that it is old, both disks are the same in both histories but for the clocks' readings.
The text must be held back in the first and delivered in the second. It is delivered. The same can happen to a recipient that has forgotten A through damage to its own disk. So restore with `harrow recover` or the page, which mark a backup, and do not copy a database or switch a lost handset on again.
The test that is expected to fail is `an_old_disk_that_comes_back_unannounced_holds_back_a_text_of_a_life_that_the_recipient_never_heard`.

## Review
A second reader agrees that the two histories cannot be told apart. The same symmetry has a price for a backup that is marked: in the second history, its text is held back although it was the later.
That takes a sender who lost one handset, had delivered nothing to that member from the next, and then restored a backup of it or had its disk salvaged. It can also befall a restored sender whose recipient has gone back
to a backup from over 16 of the sender's lives ago. The member is shown that the text was not sent. With no restore, salvage or second device on the sender's side, no text is held back: the latest stored is then always of its lineage.
The new bytes in `wire.rs` pin the proof as strictly as the old, and the other five messages are unchanged.

## The relays' date: built, and taken out
Lives of one key do not overlap, so if B was running after A, A's disk must have been put back. In `f7f8d4af` a proof dated each ended life, the recipient dated each life by its first text's arrival less
its age, and a text was turned down if its life was dated before the latest text's. That kept the order behind an old image. The guess was that a date which can only turn a text down does no harm.

It lost texts after **one** lost disk, with nothing put back: 1 of 14,620 swarm trials, and then a second. In plain seed 3609 a handset wrote and was destroyed. Its replacement wrote 188 s later,
but had been given a date that was 1,565 s *earlier*. It restarted before its three texts arrived, and all three were turned down. Crowd seed 465 loses a text to the same rule, and passes with only that switched off.
A text that is older than its age says, as after lying in a suspended handset's modem, does the same with true dates.

| option | against it |
|---|---|
| Turn down only by a margin, such as an hour | Nothing bounds how far a date can be wrong, or how long a handset is suspended |
| Let the sender protest that its disk is sound | An image believes that too |
| Hold the text back in both histories | Every member who has replaced a handset would have texts turned down after a plain restart |
| **Deliver it in both** | An old image can deliver a text out of order |

A lost handset is within the fault model, and an image that is put back is not. So `f7f8d4af` is reverted, and no date decides whether a text is delivered.
The tests are `a_replacements_first_text_arrives_though…`, which both fail at that commit.
