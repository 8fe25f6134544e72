# 790. An added backup turned a delivered text into one that was given up
**State:** fixed. **Found by** a model, checking its record of clients' requests. It came with the fix of [674](674-an-added-backup-dropped-a-waiting-text.md).

## How it showed
Two texts wait in a backup. Their writer recovers blank, and her program repeats the second, which is delivered. She adds the backup. That text went back to *waiting*, and then to *overtaken*, which told her to write it again.

## Cause
Only one try of a request is listed. The backup's was kept, since it held a position in the outbox, and the other's ack went with its row.

## Fix
Before two outboxes are merged, each try is noted as delivered if another try on either disk was. Its position still ends as the reader says.

## Test
`and_a_text_stays_delivered_if_either_of_its_tries_was` failed first.

## Cost
One small row for each such text. It cannot be archived or deleted until its position has ended too.
