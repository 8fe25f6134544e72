# 840. A cut lineage was read as a fork
**State:** fixed.

## How it showed
Two models, testing the core and the limits. A reader restores a backup that is 16 of the writer's starts old. The writer's waiting text is held, and her next one gives it up. Her disk was never touched.
The same cut gave texts up after 16 restarts in one takeover, which was a known issue.

## Cause
A proof names 16 runs each way. `Reached::refusal` took "my latest is not in this list" for a fork. And beyond the cut, a text with no tenure was stored under the speaker's, which then outranked the texts behind it.

## Fix
[The reader asks](../asking-before-giving-up.md) whether the text follows its latest, and the sender looks in its whole outbox. A tenure that is only an upper bound no longer overtakes anything.

## Tests
`a_sound_writers_text_arrives_unasked_however_old_its_readers_backup_is`, and `texts_with_no_tenure_all_arrive_after_twenty_restarts_in_one_takeover`, which was expected to fail.

## Cost
One question of about 15 bytes and one answer of 8, only when the reader cannot tell.
